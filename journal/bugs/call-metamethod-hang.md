# Loops inside Lua escaped the budget

- **Found by** an independent model tester of stress cases.
- **Symptom.** With `__call = Order` instead of `Order.new`, one action kept each node busy in turn.
  `math.max` over long strings, and `gsub` with an iterator as its replacement, caused takeovers too.
- **Cause.** The budget is checked between instructions and in charges. Lua 5.4.4 follows `__call` values
  in a C loop that shifts all arguments each time, and the library loops were not charged.
- **Fix.** Lua never gets a metatable that a script can write: such tables share one whose functions forward
  and charge. In a constant metatable, a `__call` that is no function is wrapped. A cycle then meets Lua's
  limit on nested C calls. `math.max`, `math.min`, `gsub` and `gmatch` iterators charge per step.
- **The same mistake elsewhere.** Of 32 further loops that were timed, three took 2 s: `string.char`,
  `utf8.char` and `string.format` parse long strings as numbers. They are charged by bytes now. Two chains
  of failing `__close` calls took 0.3 and 0.5 s. Omitting their stack traces gained nothing; they now pass
  through the forwarder. The rest ended within 0.4 s on a busy machine.
- **Rejected.** A check in `setmetatable` misses later writes. Reading the clock in the allocator fails once
  an earlier recursion has grown the stack. Copying the metatable would ignore metamethods added later.
- **Tests.** `MetatableTest.CyclicCallMetamethodIsAnError` and `LibraryLoopTest`. Before the fix, the
  reported loops were still running after 8 s.
- **Cost.** Metamethods of metatables that a handler creates take one more C call, so they nest 100 deep
  instead of 200. Classes that are defined at load time are unaffected.
