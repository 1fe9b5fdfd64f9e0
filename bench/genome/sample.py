"""The layout of a sample: lanes, each of which has one gzip member for each piece and mate."""

from dataclasses import dataclass

LANES = (1, 2, 3, 4)
MAX_PIECES_PER_LANE = 64
MIN_PAIRS_PER_PIECE = 200_000  # Keeps a member above the minimum size of a part in S3.


@dataclass(frozen=True)
class Piece:
    lane: int
    part_number: int
    first_pair_index: int
    pair_count: int


@dataclass(frozen=True)
class Sample:
    megabase_count: int
    read_count: int
    seed: int

    def get_name(self) -> str:
        return f"sample-{self.megabase_count}-{self.read_count}-seed{self.seed}"

    def get_lane_name(self, lane: int, mate: int) -> str:
        return f"{self.get_name()}_L00{lane}_R{mate}.fastq.gz"

    def list_pieces(self) -> list[Piece]:
        pair_count = self.read_count // 2
        per_lane = max(1, min(pair_count // len(LANES) // MIN_PAIRS_PER_PIECE, MAX_PIECES_PER_LANE))
        count = per_lane * len(LANES)
        bounds = [pair_count * index // count for index in range(count + 1)]
        return [
            Piece(LANES[index // per_lane], index % per_lane + 1, start, bounds[index + 1] - start)
            for index, start in enumerate(bounds[:-1])
        ]
