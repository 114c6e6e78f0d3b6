"""BLAKE3 from its specification, since Python's standard library lacks it. Slow, and enough for a record's chunks."""

import struct

IV = (0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19)
PERMUTATION = (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)
COLUMNS = ((0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15))
DIAGONALS = ((0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14))
START, END, PARENT, ROOT = 1, 2, 4, 8
BLOCK, LEAF, ROUNDS, WORD = 64, 1024, 7, 0xFFFFFFFF


def rotate(word, bits):
    return (word >> bits | word << 32 - bits) & WORD


def compress(chain, words, counter, length, flags):
    v = [*chain, *IV[:4], counter & WORD, counter >> 32, length, flags]
    for _ in range(ROUNDS):
        for n, (a, b, c, d) in enumerate(COLUMNS + DIAGONALS):
            for word, first, second in ((words[2 * n], 16, 12), (words[2 * n + 1], 8, 7)):
                v[a] = (v[a] + v[b] + word) & WORD
                v[d] = rotate(v[d] ^ v[a], first)
                v[c] = (v[c] + v[d]) & WORD
                v[b] = rotate(v[b] ^ v[c], second)
        words = [words[n] for n in PERMUTATION]
    return [v[n] ^ v[n + 8] for n in range(8)]


def subtree(data, leaves_before, root):
    if len(data) > LEAF:
        half = 1 << (len(data) - 1).bit_length() - 1
        children = subtree(data[:half], leaves_before, 0) + subtree(data[half:], leaves_before + half // LEAF, 0)
        return compress(IV, children, 0, BLOCK, PARENT | root)
    chain, starts = IV, range(0, max(len(data), 1), BLOCK)
    for start in starts:
        block = data[start : start + BLOCK]
        flags = (START if start == 0 else 0) | (END | root if start == starts[-1] else 0)
        chain = compress(chain, struct.unpack("<16I", block.ljust(BLOCK, b"\0")), leaves_before, len(block), flags)
    return chain


def blake3(data):
    """The hash, as 64 hex digits."""
    return struct.pack("<8I", *subtree(data, 0, ROOT)).hex()
