#!/usr/bin/env python3
"""A toy broker that gets its users and client IDs from `twinlog agent`.

Usage: broker.py SOCKET PORT

A device sends the line "CLIENT USER PASSWORD". The broker then repeats each line.
It stores no sessions. docs/agent.md has the requests that a broker with sessions also needs.
"""

import asyncio
import contextlib
import itertools
import json
import random
import sys
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

Message = dict[str, Any]


@dataclass
class Device:
    writer: asyncio.StreamWriter
    connection: str = ""
    ticket: str = ""

    def say(self, text: str) -> None:
        self.writer.write(f"{text}\n".encode())

    def dismiss(self, text: str) -> None:
        self.say(text)
        self.writer.transport.abort()


class Agent:
    """The socket to the agent, and the devices that it has admitted."""

    def __init__(self) -> None:
        self.devices: dict[str, Device] = {}
        self.unanswered: dict[int, Callable[[Message], None]] = {}
        self.ids = itertools.count()
        self.writer: asyncio.StreamWriter | None = None

    async def stay_connected(self, path: str) -> None:
        pause = 0.0
        while True:
            with contextlib.suppress(OSError, asyncio.IncompleteReadError):
                reader, self.writer = await asyncio.open_unix_connection(path, limit=1 << 24)
                pause = 0.0
                self.send(lambda _: None, op="hello", version=8)
                for device in self.devices.values():
                    self.resume(device)
                while True:
                    self.receive(json.loads(await reader.readuntil()))
            self.writer = None
            while self.unanswered:
                self.unanswered.popitem()[1]({"error": {"code": "no agent"}})
            pause = min(2 * pause + 0.05, 1)
            await asyncio.sleep(random.uniform(pause / 2, pause))

    def send(self, on_answer: Callable[[Message], None], **request: str | int) -> None:
        if self.writer is None:
            on_answer({"error": {"code": "no agent"}})
            return
        number = next(self.ids)
        self.unanswered[number] = on_answer
        self.writer.write(json.dumps({"id": number, **request}).encode() + b"\n")

    def receive(self, message: Message) -> None:
        if "event" not in message:
            self.unanswered.pop(message["id"])(message)
        elif device := self.devices.get(message.get("connection", "")):
            if message["event"] == "close":
                device.dismiss(f"goodbye: {message['why']}")
            elif message["event"] == "rights":
                device.ticket = message["ticket"]

    async def admit(self, device: Device, client: str, user: str, password: str) -> bool:
        admitted: asyncio.Future[bool] = asyncio.Future()

        # The next line may be an event for the device, so it is listed at once.
        def on_answer(answer: Message) -> None:
            if "error" in answer:
                device.dismiss(f"refused: {answer['error']['code']}")
            else:
                device.connection, device.ticket = (
                    answer["connection"],
                    answer["ticket"],
                )
                self.devices[device.connection] = device
                device.say("welcome")
            admitted.set_result("error" not in answer)

        self.send(on_answer, op="admit", client=client, user=user, password=password)
        return await admitted

    def resume(self, device: Device, pause: float = 0.1) -> None:
        """Only a denial closes the device, so that an outage drops nobody."""

        def on_answer(answer: Message) -> None:
            if device.connection not in self.devices:
                self.release(device)
            elif "error" not in answer:
                device.ticket = answer["ticket"]
            elif answer["error"]["code"] == "denied":
                device.dismiss(f"goodbye: {answer['error']['reason']}")
            elif answer["error"]["code"] == "unavailable":
                asyncio.get_running_loop().call_later(
                    random.uniform(pause / 2, pause),
                    self.resume,
                    device,
                    min(2 * pause, 5),
                )

        if device.connection in self.devices:
            self.send(on_answer, op="resume", ticket=device.ticket)

    def release(self, device: Device) -> None:
        self.devices.pop(device.connection, None)
        self.send(lambda _: None, op="release", connection=device.connection)


async def main(path: str, port: int) -> None:
    agent = Agent()

    async def talk(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        device = Device(writer)
        with contextlib.closing(writer), contextlib.suppress(OSError, ValueError):
            client, user, password = (await reader.readline()).decode().split()
            if await agent.admit(device, client, user, password):
                try:
                    async for line in reader:
                        device.say(f"heard {line.decode().strip()}")
                        await writer.drain()
                finally:
                    agent.release(device)

    async with await asyncio.start_server(talk, "127.0.0.1", port):
        print(f"The broker is listening on port {port}", flush=True)
        await agent.stay_connected(path)


if __name__ == "__main__":
    if len(sys.argv) != 3 or not sys.argv[2].isdecimal():
        sys.exit(__doc__)
    asyncio.run(main(sys.argv[1], int(sys.argv[2])))
