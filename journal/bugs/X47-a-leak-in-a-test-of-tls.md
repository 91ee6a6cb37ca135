# X47: Netty's LEAK in the web tests

The tests of `edge/web` now and then logged `LEAK: ByteBuf.release() was not called`, and nobody knew whose buffer it was. Netty samples one buffer in 128, and reports it at some later allocation.

With `-Dio.netty.leakDetection.level=paranoid` and a small young generation there were 16 reports, and all were made in `LinkTlsTest.link`.
It never released its client's channel, and after a refused handshake not its server's either. It now releases both, and the same run reports none. The product leaked nothing.
