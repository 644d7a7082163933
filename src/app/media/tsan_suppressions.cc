// The FFmpeg libraries and libsrt are not instrumented, so ThreadSanitizer sees their allocations
// but not the atomic reference counts that order them.
#ifdef __SANITIZE_THREAD__
extern "C" const char* __tsan_default_suppressions() {
  return "race:libavcodec.so\n"
         "race:libavutil.so\n"
         "race:libsrt-gnutls.so\n";
}
#endif
