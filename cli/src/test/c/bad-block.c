// Preloaded into a node, this makes the start of one file unreadable: the file that $BAD_BLOCK is a hard link to.
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_bad(int descriptor) {
  struct stat opened, bad;
  return fstat(descriptor, &opened) == 0 && S_ISREG(opened.st_mode) && stat(getenv("BAD_BLOCK"), &bad) == 0
      && opened.st_dev == bad.st_dev && opened.st_ino == bad.st_ino;
}

static ssize_t fail(void) {
  errno = EIO;
  return -1;
}

ssize_t pread64(int descriptor, void *to, size_t count, off64_t offset) {
  return offset == 0 && is_bad(descriptor) ? fail() : syscall(SYS_pread64, descriptor, to, count, offset);
}

ssize_t pread(int descriptor, void *to, size_t count, off_t offset) {
  return pread64(descriptor, to, count, offset);
}

ssize_t read(int descriptor, void *to, size_t count) {
  return is_bad(descriptor) && lseek(descriptor, 0, SEEK_CUR) == 0 ? fail() : syscall(SYS_read, descriptor, to, count);
}
