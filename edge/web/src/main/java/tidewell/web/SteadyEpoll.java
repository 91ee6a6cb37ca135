package tidewell.web;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoOps;

/**
 * Keeps a socket in the epoll set while it waits for nothing, as a half-closed one does. Netty 4.2.21 takes it out, and
 * then fails to put it back for the next read or write, which closes the connection.
 */
final class SteadyEpoll extends ForwardingIo {
    private record Registration(IoRegistration own) implements IoRegistration {
        /** Edge-triggered, so that a hang-up is reported once and not in every round. */
        @Override
        public long submit(IoOps ops) {
            return own.submit(ops.equals(EpollIoOps.NONE) ? EpollIoOps.EPOLLET : ops);
        }

        @Override
        @SuppressWarnings("TypeParameterUnusedInFormals") // The signature is Netty's.
        public <T> T attachment() {
            return own.attachment();
        }

        @Override
        public boolean isValid() {
            return own.isValid();
        }

        @Override
        public boolean cancel() {
            return own.cancel();
        }
    }

    SteadyEpoll(IoHandler epoll) {
        super(epoll);
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return new Registration(super.register(handle));
    }
}
