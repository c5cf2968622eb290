# Tokens with `typ: at+jwt` were refused

- **Found by** a model review, as a lead.
- **Symptom.** "the token is malformed: type mismatch".
- **Cause.** The JWT library's decoder accepts only the type `JWT`.
- **Fix.** The header and the claims are parsed as JSON, after the signature check as before.
- **Tests.** `TokenTest.ChecksTheAlgorithmButNotTheTypeOfTheHeader`.
- **Cost.** None.
