// Constants that trampolines.S and thread_query.cc share. The assembler can use only macros.
#pragma once

// The queries' results, as offsets into the RecoveryFrame at %rsp.
#define FF_FRAME_SIGNAL_STACK 120
#define FF_FRAME_CLEAR_TID_ADDRESS 144
#define FF_FRAME_SECUREBITS 152
#define FF_FRAME_LANDLOCK_RESULT 160
// Its inputs.
#define FF_FRAME_PEER_PID 168
#define FF_FRAME_LANDLOCK_RIGHTS 176

// SIGURG: it is ignored by default, and its handlers expect spurious deliveries.
#define FF_QUERY_STOP_SIGNAL 23

// The kernel's limit of Landlock layers in one domain.
#define FF_MAX_LANDLOCK_LAYER_COUNT 16

// The TransferFrame of partial_transfer.cc: its size with the red zone above it, and its offsets.
#define FF_TRANSFER_FRAME_BYTES 256
#define FF_TRANSFER_ORIGINAL_ARGUMENTS 16
#define FF_TRANSFER_NEXT_CALL 64
#define FF_TRANSFER_VECTOR 96
#define FF_TRANSFER_POLL_ENTRY 112
#define FF_TRANSFER_TIMEOUT_MS 120
#define FF_TRANSFER_READABLE_BYTES 124
