#include "go_asm.h"
#include "textflag.h"

DATA multiplier<>+0(SB)/8, $const_hashMultiplier
GLOBL multiplier<>(SB), RODATA|NOPTR, $8

DATA maxLink<>+0(SB)/4, $const_linkDistanceMask
GLOBL maxLink<>(SB), RODATA|NOPTR, $4

// These registers advance with the position, except for the first four.
#define FINDER DI
#define SHORT_HEADS R8
#define LONG_HEADS R9
#define PLAIN R11
#define ENTRY R10
#define KEY SI
#define PAIR R12
#define HASHES R13
// RECENT is the finder plus the offset of the position in recentLinks and nearLinks.
#define RECENT R15

// INSERT is one iteration of insertKeys.
#define INSERT(heads, hashOffset, table, link) \
	MOVL       hashOffset(HASHES), AX;               \
	MOVL       AX, BX;                               \
	SHRL       $const_tagBits, AX;                   \
	ANDL       $const_tagMask, BX;                   \
	MOVL       (heads)(AX*4), DX;                    \
	XORL       BX, DX;                               \
	LEAL       (1<<const_tagBits)(ENTRY)(BX*1), BX;  \
	MOVL       BX, (heads)(AX*4);                    \
	MOVL       DX, AX;                               \
	ANDL       $~const_tagMask, AX;                  \
	MOVL       ENTRY, link;                          \
	SUBL       AX, link;                             \
	SHRL       $const_tagBits, link;                 \
	CMPL       link, $const_linkDistanceMask;        \
	CMOVLHI    maxLink<>(SB), link;                  \
	LEAL       const_collisionFlag(link), BX;        \
	TESTL      $const_tagMask, DX;                   \
	CMOVLNE    BX, link;                             \
	CMOVLNE    ENTRY, AX;                            \
	SHRL       $const_tagBits, AX;                   \
	PREFETCHT0 (PLAIN)(AX*1);                        \
	MOVL       link, (finder_recentLinks+4*const_lookaheadSize*table)(RECENT)

// HASH stores the hash of the key in register, and prefetches its head.
#define HASH(register, heads, hashOffset, maskOffset) \
	IMULQ      multiplier<>(SB), register;   \
	SHRQ       $const_hashShift, register;   \
	ANDL       maskOffset(FINDER), register; \
	MOVL       register, hashOffset(HASHES); \
	SHRL       $const_tagBits, register;     \
	PREFETCHT0 (heads)(register*4)

// func linkBatch(f *finder, start int, links *batchLinks, nextKeys *batchKeys)
TEXT ·linkBatch(SB), NOSPLIT, $0-32
	MOVQ f+0(FP), FINDER
	MOVQ start+8(FP), ENTRY
	MOVQ links+16(FP), PAIR
	MOVQ nextKeys+24(FP), KEY
	LEAQ finder_hashes(FINDER), HASHES
	MOVQ (finder_heads+24*const_shortTable)(FINDER), SHORT_HEADS
	MOVQ (finder_heads+24*const_longTable)(FINDER), LONG_HEADS
	MOVQ finder_plain(FINDER), PLAIN
	MOVL ENTRY, AX
	ANDL $(const_lookaheadSize-1), AX
	LEAQ (FINDER)(AX*4), RECENT
	SHLL $const_tagBits, ENTRY

next:
	MOVL    batchHashes_near(HASHES), AX
	MOVL    AX, BX
	ANDL    $0x3ff, BX
	MOVL    ENTRY, DX
	SHRL    $const_tagBits, DX
	MOVWLZX finder_heads2(FINDER)(BX*2), CX
	MOVW    DX, finder_heads2(FINDER)(BX*2)
	MOVWLZX finder_heads3(FINDER)(AX*2), BX
	MOVW    DX, finder_heads3(FINDER)(AX*2)
	SHLL    $16, BX
	ORL     BX, CX
	MOVL    CX, finder_nearLinks(RECENT)

	INSERT(SHORT_HEADS, batchHashes_short, const_shortTable, CX)
	INSERT(LONG_HEADS, batchHashes_long, const_longTable, R14)
	SHLQ $const_linkBits, R14
	ORQ  CX, R14
	MOVQ R14, (PAIR)

	MOVQ (KEY), AX
	MOVQ AX, BX
	SHRQ $32, BX
	XORQ AX, BX
	HASH(BX, LONG_HEADS, batchHashes_long, finder_longMask)
	MOVL AX, BX
	HASH(BX, SHORT_HEADS, batchHashes_short, finder_shortMask)

	LEAQ       ·crcTable(SB), DX
	MOVBLZX    AX, BX
	SHRL       $8, AX
	XORL       (DX)(BX*4), AX
	MOVWLZX    AX, AX
	MOVL       AX, batchHashes_near(HASHES)
	PREFETCHT0 finder_heads3(FINDER)(AX*2)

	INCQ  KEY
	ADDQ  $const_linkPairSize, PAIR
	ADDQ  $4, HASHES
	ADDQ  $4, RECENT
	ADDL  $(1<<const_tagBits), ENTRY
	TESTL $((const_batchSize-1)<<const_tagBits), ENTRY
	JNE   next
	RET
