/* Writes SAM like minimap2's for two FASTQ files from wgsim, whose read names contain the
 * positions. A few hosts that run it saturate the submitting host. See journal/job-benchmark.md.
 *
 * Usage: mock_aligner READS_1 READS_2 */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  for (int index = 0; index < 100; ++index) printf("@SQ\tSN:contig%d\tLN:100000000\n", index);
  puts("@PG\tID:mock");
  fflush(stdout);
  FILE* files[2] = {fopen(arguments[1], "r"), fopen(arguments[2], "r")};
  if (files[0] == NULL || files[1] == NULL) return 1;
  static char buffers[3][1 << 18];
  for (int index = 0; index < 3; ++index) {
    setvbuf(index < 2 ? files[index] : stdout, buffers[index], _IOFBF, sizeof buffers[index]);
  }
  for (int mate = 0;; mate ^= 1) {
    char lines[4][512];
    for (int index = 0; index < 4; ++index) {
      if (fgets(lines[index], sizeof lines[index], files[mate]) == NULL) return 0;
      lines[index][strlen(lines[index]) - (index == 0 ? 3 : 1)] = '\0';
    }
    const char* name = lines[0] + 1;
    char* end = strchr(name, '_');
    const int contig_length = (int)(end - name);
    long positions[2] = {strtol(end + 1, &end, 10)};
    positions[1] = strtol(end + 1, &end, 10) - 149;
    const int error_count = atoi(end + 1 + 6 * mate);
    printf(
        "%s\t%d\t%.*s\t%ld\t60\t150M\t=\t%ld\t%ld\t%s\t%s\tNM:i:%d\tms:i:%d\tAS:i:290\tnn:i:0\t"
        "tp:A:P\tcm:i:%ld\ts1:i:244\ts2:i:0\tde:f:0.0067\trl:i:0\n",
        name, mate == 0 ? 99 : 147, contig_length, name, positions[mate], positions[1 - mate],
        positions[1 - mate] - positions[mate], lines[1], lines[3], error_count,
        300 - 10 * error_count, 10 + positions[mate] % 12);
  }
}
