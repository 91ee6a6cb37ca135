"""TCP relays between the nodes, in a process of their own so that they do not delay the audit's clocks."""
import asyncio
import multiprocessing
import signal
import socket
import time
from collections.abc import Iterable
from contextlib import suppress
from functools import partial

Link = tuple[int, int]
MAX_PIECES = 1024


class Relays:
    """A relay for each ordered pair of nodes. A cut holds back bytes and hang-ups, as a dead route does."""

    def __init__(self, peer_ports: dict[int, int]) -> None:
        self.peer_ports = peer_ports
        self.listeners = {(source, sink): socket.create_server(("127.0.0.1", 0))
                          for source in peer_ports for sink in peer_ports if source != sink}
        self.cuts = {link: multiprocessing.RawValue("b", 0) for link in self.listeners}
        self.delay_s = multiprocessing.RawValue("d", 0)
        multiprocessing.get_context("fork").Process(target=self._run, daemon=True).start()

    def routes(self, source: int) -> dict[int, str]:
        return {sink: f"127.0.0.1:{self.listeners[source, sink].getsockname()[1]}"
                for sink in self.peer_ports if sink != source}

    def cut(self, links: Iterable[Link], cut: bool) -> None:
        for link in links:
            self.cuts[link].value = cut

    def _run(self) -> None:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        asyncio.run(self._serve())

    async def _serve(self) -> None:
        for link, listener in self.listeners.items():
            await asyncio.start_server(partial(self._relay, link), sock=listener)
        await asyncio.Event().wait()

    async def _relay(self, link: Link, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError):
            await self._open(link)
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", self.peer_ports[link[1]])
            await asyncio.gather(self._pump(link, reader, far_writer), self._pump(link, far_reader, writer))
        writer.close()

    async def _pump(self, link: Link, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        on_the_way: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(MAX_PIECES)
        reading = asyncio.create_task(self._read(reader, on_the_way))
        with suppress(OSError):
            while True:
                arrival, data = await on_the_way.get()
                await asyncio.sleep(arrival - time.monotonic())
                await self._open(link)
                if not data:
                    break
                writer.write(data)
                await writer.drain()
        reading.cancel()
        await self._open(link)
        writer.close()

    async def _read(self, reader: asyncio.StreamReader, on_the_way: "asyncio.Queue[tuple[float, bytes]]") -> None:
        """An empty piece is the hang-up."""
        with suppress(OSError):
            while data := await reader.read(1 << 16):
                await on_the_way.put((time.monotonic() + self.delay_s.value, data))
        await on_the_way.put((time.monotonic() + self.delay_s.value, b""))

    async def _open(self, link: Link) -> None:
        while self.cuts[link].value:
            await asyncio.sleep(0.02)
