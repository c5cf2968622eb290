# Two launchers chose the same free port

- **Found by** failures of parallel tests.
- **Symptom.** A process of a new city could not bind its address.
- **Cause.** A port was free when it was chosen, and nothing held it until its process bound it.
- **Fix.** `reserve_port` in `launcher/free_ports.cpp` keeps the kernel from handing it out again. Its first version
  made `init` fail in a network namespace whose loopback interface is down, which a model tester of the change found.
- **Cost.** One loopback connection per port.
- **Tests.** `tests/launcher/free_ports_test.cpp`. The case without loopback needs a network namespace, and has no test.
