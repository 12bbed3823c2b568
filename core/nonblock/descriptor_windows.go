package nonblock

import "syscall"

type descriptor = syscall.Handle
