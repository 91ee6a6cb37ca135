package tidewell.node.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import tidewell.node.runtime.Sockets;
import tidewell.web.identity.Identity;

/** Greets other nodes to learn which release they run. It sends no message, and needs no port or disk of its own. */
public final class ReleaseSurvey {
    /** Enough for the first handshake of a process that has just started on a busy machine. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private static final int NO_ANSWER = 0;
    private static final int NOT_LISTENING = -1;

    private final Sockets sockets;
    private final String cluster;
    private final int self;

    public ReleaseSurvey(Sockets sockets, String cluster, int self) {
        this.sockets = sockets;
        this.cluster = cluster;
        this.self = self;
    }

    /** The nodes that answer in a version which this one lacks. None once a node answers in one that it has. */
    public List<Integer> inTheWay(Map<Integer, InetSocketAddress> nodes) {
        var answers = new TreeMap<Integer, CompletableFuture<Integer>>();
        nodes.forEach((node, address) -> answers.put(node, versionOf(node, address)));
        var joinable = new CompletableFuture<Boolean>();
        var all = answers.values().stream()
                .map(answer -> answer.thenApply(version -> Versions.OWN.contains(version) && joinable.complete(true)))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(all).thenRun(() -> joinable.complete(false));
        return joinable.join()
                ? List.of()
                : answers.entrySet().stream()
                        .filter(answer -> answer.getValue().join() > NO_ANSWER)
                        .map(Map.Entry::getKey)
                        .toList();
    }

    /** Whether any of them runs, on whatever release. */
    public boolean anyAnswers(Map<Integer, InetSocketAddress> nodes) {
        return nodes.entrySet().stream()
                .anyMatch(node -> versionOf(node.getKey(), node.getValue()).join() > NO_ANSWER);
    }

    /** Releases up to 0.5.0 hang up on any greeting but their own. A node that did not listen may be starting, and would take that one for true. */
    private CompletableFuture<Integer> versionOf(int node, InetSocketAddress address) {
        return greet(node, address, Versions.OWN)
                .thenCompose(version -> version == NO_ANSWER
                        ? greet(node, address, Versions.FIRST)
                        : CompletableFuture.completedFuture(version))
                .completeOnTimeout(NO_ANSWER, PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
    }

    private CompletableFuture<Integer> greet(int node, InetSocketAddress address, Versions versions) {
        var question = new Question(Greeting.of(versions, cluster, self, node));
        sockets.dial(
                        sockets.nextThread(),
                        address,
                        channel -> channel.pipeline().addLast(question))
                .addListener(dialled -> {
                    if (!dialled.isSuccess()) {
                        question.answer.complete(NOT_LISTENING);
                    }
                });
        return question.answer;
    }

    private final class Question extends SimpleChannelInboundHandler<ByteBuf> {
        final CompletableFuture<Integer> answer = new CompletableFuture<>();
        private final Greeting greeting;

        Question(Greeting greeting) {
            this.greeting = greeting;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            Sockets.send(context.channel(), greeting.bytes());
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf version) {
            Channel channel = context.channel();
            boolean genuine =
                    !sockets.secure() || sockets.identify(channel).equals(Optional.of(Identity.node(greeting.to())));
            answer.complete(genuine ? (int) version.readUnsignedByte() : NO_ANSWER);
            Sockets.close(channel);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
            Sockets.close(context.channel());
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            answer.complete(NO_ANSWER);
        }
    }
}
