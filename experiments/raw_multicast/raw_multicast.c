// Measures what the network of a local pool carries without Flockfork's protocol.
//
//   raw_multicast send ADDRESS DATAGRAM_BYTES   sends GSO batches for 2 s
//   raw_multicast receive ADDRESS               prints the Gbit/s received and the reorder count
#include <arpa/inet.h>
#include <netinet/udp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>

enum { kPort = 7000, kSendSeconds = 2 };

static long buffer[8000];

static double GetSeconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

static void SendBatches(int fd, const struct sockaddr_in* address, int datagram_bytes) {
  setsockopt(fd, SOL_UDP, UDP_SEGMENT, &datagram_bytes, sizeof datagram_bytes);
  const size_t batch_bytes = sizeof buffer / datagram_bytes * datagram_bytes;
  for (const double end = GetSeconds() + kSendSeconds; GetSeconds() < end; ++buffer[0]) {
    sendto(fd, buffer, batch_bytes, 0, (const struct sockaddr*)address, sizeof *address);
  }
}

static void ReceiveBatches(int fd, const struct sockaddr_in* address) {
  const int is_enabled = 1;
  const int buffer_bytes = 16 << 20;
  const struct timeval timeout = {.tv_sec = 3};
  const struct ip_mreq group = {.imr_multiaddr = address->sin_addr};
  setsockopt(fd, SOL_UDP, UDP_GRO, &is_enabled, sizeof is_enabled);
  setsockopt(fd, SOL_SOCKET, SO_RCVBUFFORCE, &buffer_bytes, sizeof buffer_bytes);
  setsockopt(fd, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
  setsockopt(fd, IPPROTO_IP, IP_ADD_MEMBERSHIP, &group, sizeof group);
  if (bind(fd, (const struct sockaddr*)address, sizeof *address) != 0) exit(EXIT_FAILURE);
  double total_bytes = 0;
  long last_number = 0;
  long reorder_count = 0;
  for (ssize_t size; (size = recv(fd, buffer, sizeof buffer, 0)) > 0; last_number = buffer[0]) {
    total_bytes += size;
    reorder_count += buffer[0] != 0 && buffer[0] < last_number;
  }
  printf("%.2f %ld\n", total_bytes * 8 / kSendSeconds / 1e9, reorder_count);
}

int main(int argument_count, char** arguments) {
  if (argument_count < 3) return EXIT_FAILURE;
  const struct sockaddr_in address = {AF_INET, htons(kPort), {inet_addr(arguments[2])}};
  const int fd = socket(AF_INET, SOCK_DGRAM, 0);
  if (argument_count == 4 && strcmp(arguments[1], "send") == 0) {
    SendBatches(fd, &address, atoi(arguments[3]));
  } else {
    ReceiveBatches(fd, &address);
  }
}
