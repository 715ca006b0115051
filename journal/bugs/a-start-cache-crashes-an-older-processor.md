# A start cache crashed the JVM on an older processor

- **Found by** an independent review, and then shown with QEMU's model of a processor without AVX.
- **How it showed.** With a cache that a newer machine had made, the JVM died of SIGILL as it started. An image or a shared folder in which somebody had run `scripts/make-start-cache` would bring that about.
- **Cause.** JDK 25.0.3 stores its call adapters in the cache as machine code, and runs them without checking the processor's features.
- **Fix.** Both caches are made with `-XX:-AOTAdapterCaching`.
- **Cost.** A node generates up to 800 small adapters itself, as it does without a cache. That was not timed.
- **Test.** `scripts/test-tarball` requires that neither cache has code.
