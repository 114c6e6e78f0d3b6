// Does to the running peer what Windows does when its console is closed, which Wine has no way to ask for. It starts a
// thread in the peer that calls its handlers, and ends the process when they return, or after five seconds.

#include <windows.h>

int main(void) {
    DWORD id = 0;
    GetWindowThreadProcessId(FindWindowA("driftmoor", NULL), &id);
    HANDLE peer = OpenProcess(PROCESS_ALL_ACCESS, FALSE, id);
    void *handlers = GetProcAddress(GetModuleHandleA("kernel32"), "CtrlRoutine");
    HANDLE thread = peer ? CreateRemoteThread(peer, NULL, 0, handlers, (void *)CTRL_CLOSE_EVENT, 0, NULL) : NULL;
    if (!thread) return 1;
    WaitForSingleObject(thread, 5000);
    TerminateProcess(peer, STATUS_CONTROL_C_EXIT);
    return 0;
}
