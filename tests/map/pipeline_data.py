"""Real genomes, planted introns and simulated reads for the tests of merged files."""

import gzip
import random
import subprocess
from pathlib import Path

GENOME_DIRECTORY = Path("/usr/share/doc/ragout/examples")
GENOME_NAMES = ("O395", "COL", "MG1655-K12", "G27")  # Not in alphabetical order.
CHROMOSOME_LENGTH = 120_000
EXON_LENGTH = 300
READ_LENGTH = 100
SPECIES_PER_GENUS = 40  # std::sort reorders ties only among more than 16 elements.
MOTIFS = (("GT", "AG"), ("CT", "AC"), ("GC", "AG"), ("AT", "AC"), ("AA", "CC"))


def read_chromosomes() -> dict[str, str]:
    chromosomes = {}
    for name in GENOME_NAMES:
        (path,) = GENOME_DIRECTORY.glob(f"*/references/{name}.fasta.gz")
        with gzip.open(path, "rt") as file:
            lines = file.read(2 * CHROMOSOME_LENGTH).splitlines()
        chromosomes[name] = "".join(lines[1:])[:CHROMOSOME_LENGTH]
    return chromosomes


def select_introns(sequence: str) -> list[tuple[int, int]]:
    """Returns half-open ranges that start and end with one of MOTIFS."""
    introns = []
    for index, offset in enumerate(range(1000, len(sequence) - 3000, 3000)):
        donor, acceptor = MOTIFS[index % len(MOTIFS)]
        start = sequence.index(donor, offset)
        introns.append((start, sequence.index(acceptor, start + 400) + 2))
        if index % 3 == 0:  # A second acceptor, for the filter on the distance between junctions.
            introns.append((start, sequence.index(acceptor, start + 1200) + 2))
    return introns


def simulate_reads() -> tuple[list[str], ...]:
    """Returns mates from spliced transcripts, from the genomes and from random sequence."""
    generator = random.Random(3)
    templates = ["".join(generator.choices("ACGT", k=250)) for _ in range(100)]
    for sequence in read_chromosomes().values():
        templates += [sequence[generator.randrange(100_000) :][:250] for _ in range(150)]
        for start, end in select_introns(sequence):
            for _ in range(generator.randint(1, 8)):
                exon = sequence[start - generator.randint(5, 95) : start]
                templates.append((exon + sequence[end:])[:250])
    generator.shuffle(templates)
    mates: tuple[list[str], ...] = ([], [])
    for index, template in enumerate(templates):
        strands = (template, template[::-1].translate(str.maketrans("ACGT", "TGCA")))
        for records, strand in zip(mates, strands):
            bases = list(strand[:READ_LENGTH])
            bases[generator.randrange(READ_LENGTH)] = generator.choice("ACGT")
            records.append(f"@read{index} 5%0A\t1\n{''.join(bases)}\n+\n{'I' * READ_LENGTH}\n")
    return mates


def _write_annotation(path: Path, chromosomes: dict[str, str]) -> None:
    lines = []
    for name, sequence in chromosomes.items():
        for start, end in select_introns(sequence)[::4]:
            attributes = f'gene_id "{name}_{end}"; transcript_id "{name}_{end}.1";'
            for first, last in ((start - EXON_LENGTH, start), (end + 1, end + EXON_LENGTH)):
                lines.append(f"{name}\ttest\texon\t{first}\t{last}\t.\t+\t.\t{attributes}\n")
    path.write_text("".join(lines))


def _write_kraken_library(directory: Path, chromosomes: dict[str, str]) -> None:
    """Makes each chromosome a genus, and its segments species."""
    taxa = [(1, 1, "no rank")]
    records = []
    length = CHROMOSOME_LENGTH // SPECIES_PER_GENUS
    for genus, sequence in enumerate(chromosomes.values(), start=2):
        taxa.append((genus, 1, "genus"))
        for index in range(SPECIES_PER_GENUS):
            taxon = 100 * genus + index
            taxa.append((taxon, genus, "species"))
            segment = sequence[index * length :][:length]
            records.append(f">segment{taxon}|kraken:taxid|{taxon}\n{segment}\n")
    (directory / "library.fa").write_text("".join(records))
    taxonomy = directory / "kraken" / "taxonomy"
    taxonomy.mkdir(parents=True)
    nodes = (f"{taxon}\t|\t{parent}\t|\t{rank}\t|\n" for taxon, parent, rank in taxa)
    names = (f"{taxon}\t|\t{rank} {taxon}\t|\t\t|\tscientific name\t|\n" for taxon, _, rank in taxa)
    (taxonomy / "nodes.dmp").write_text("".join(nodes))
    (taxonomy / "names.dmp").write_text("".join(names))


def build_pipeline_indexes(directory: Path) -> None:
    chromosomes = read_chromosomes()
    records = (f">{name}\n{sequence}\n" for name, sequence in chromosomes.items())
    (directory / "genome.fa").write_text("".join(records))
    _write_annotation(directory / "genes.gtf", chromosomes)
    _write_kraken_library(directory, chromosomes)
    for command in (
        "bwa index genome.fa",
        "bowtie2-build genome.fa genome",
        "hisat2-build genome.fa genome",
        "STAR --runMode genomeGenerate --genomeDir star --genomeFastaFiles genome.fa"
        " --genomeSAindexNbases 8 --sjdbGTFfile genes.gtf",
        "kraken2-build --db kraken --add-to-library library.fa --no-masking",
        "kraken2-build --db kraken --build",
    ):
        subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
