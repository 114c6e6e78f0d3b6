"""The network between the peers: a UDP proxy that can cut, lose, repeat and delay. It runs as its own process.

Peer i listens on NET.i:LISTEN and advertises NET.i:PUBLIC, which the proxy holds. A packet from i to j's public address
is passed to j from i's public address, so no peer ever learns a way round. Orders come as JSON lines on standard input,
each replacing the last unless it is empty, and are confirmed with a line on standard output, which has the bytes that
each peer has sent. The proxy ends when its input does.

A hidden peer is behind a port-restricted router: it gets packets only from where it has lately sent some.
"""

import heapq
import json
import os
import random
import select
import socket
import sys
import time
from collections import Counter

# Below every system's range of ephemeral ports, so that nobody takes one while its peer is down.
LISTEN, PUBLIC, HTTP = 4100, 4101, 4102
ADDRESSES = 80
HEADERS = 28  # Of IPv4 and UDP.
MAPPING_S = 30
OCEAN_S = 0.07


def main(net, seed):
    rng = random.Random(seed)
    sockets, by_fd, poller = {}, {}, select.epoll()
    for i in range(1, ADDRESSES + 1):
        s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        s.bind((f"{net}.{i}", PUBLIC))
        s.setblocking(False)
        sockets[f"{net}.{i}"] = s
        by_fd[s.fileno()] = (s, f"{net}.{i}")
        poller.register(s, select.EPOLLIN)
    poller.register(0, select.EPOLLIN)
    cuts, noise, held, pending = set(), 0, [], b""
    hidden, mappings, sent, lags, overseas = set(), {}, Counter(), {}, set()

    def deliver(source, target, data):
        try:
            sockets[source].sendto(data, (target, LISTEN))
        except OSError:
            pass

    print(flush=True)
    while True:
        for fd, _ in poller.poll(0.005 if held else 1):
            if fd == 0:
                more = os.read(0, 1 << 20)
                if not more:
                    return
                *lines, pending = (pending + more).split(b"\n")
                for order in map(json.loads, lines):
                    if order:
                        cuts, noise, hidden = set(map(tuple, order["cuts"])), order["noise"], set(order["hidden"])
                        lags, overseas = order["lags"], set(order.get("overseas", ()))
                    print(json.dumps(sent), flush=True)
                continue
            s, target = by_fd[fd]
            for _ in range(64):
                try:
                    data, (source, port) = s.recvfrom(65536)
                except OSError:
                    break
                sent[source] += len(data) + HEADERS
                if source in hidden and port == LISTEN:
                    mappings[source, target] = time.monotonic() + MAPPING_S
                if target in hidden and (port != LISTEN or mappings.get((target, source), 0) < time.monotonic()):
                    continue
                if source not in sockets or (source, target) in cuts:
                    continue
                luck = rng.random() / noise if noise else 3
                if lag := OCEAN_S * ((source in overseas) != (target in overseas)) or lags.get(source) or lags.get(target):
                    heapq.heappush(held, (time.monotonic() + lag, source, target, data))
                elif luck >= 2:
                    deliver(source, target, data)
                elif luck >= 1:  # Late, and half of those twice; below 1 it is lost.
                    if luck >= 1.5:
                        deliver(source, target, data)
                    delay = rng.choice((0.02, 0.2, 3)) * rng.random()
                    heapq.heappush(held, (time.monotonic() + delay, source, target, data))
        while held and held[0][0] <= time.monotonic():
            _, source, target, data = heapq.heappop(held)
            if (source, target) not in cuts:
                deliver(source, target, data)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))
