# 582. In a container, a request to stop was lost during the start

Process 1 never hears a signal for which it has no handler, and the peer installed its own only once it ran. Making a key for a guarded world takes seconds, so a `SIGTERM` could fall before that. The container was then killed after its ten seconds, with no goodbye.

The handler is now installed before the start (`43ed38a9`). A start that has not finished two seconds after such a request ends the process, with status 143, since it is safe to end a start at any moment.

**No test of this repository runs the peer as process 1.** Only the script that found it does.
