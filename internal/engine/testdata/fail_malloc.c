// Preloaded, this fails one allocation of 256 bytes or more: the one at which the number in the file $COUNTDOWN runs out.
#include <errno.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/mman.h>

void *__libc_malloc(size_t);

static atomic_long *left;

__attribute__((constructor)) static void start(void) {
  left = mmap(0, sizeof *left, PROT_READ | PROT_WRITE, MAP_SHARED, open(getenv("COUNTDOWN"), O_RDWR), 0);
}

void *malloc(size_t size) {
  if (left && size >= 256 && atomic_fetch_sub(left, 1) == 1) {
    errno = ENOMEM;
    return 0;
  }
  return __libc_malloc(size);
}
