/* Included by every file of the patched interpreter. */
#ifndef TERCET_H
#define TERCET_H

#include <stdint.h>
#include <string.h>

struct lua_State;

/* The start of the allocator's user data. Mirrors `Hooks` in src/lua/runtime.rs. */
typedef struct TercetHooks {
  ptrdiff_t budget;
  unsigned int last_serial;
  unsigned char is_collector_changed;
  int (*should_abort)(struct lua_State *L);
  void (*reserve_stack)(struct lua_State *L);
  void (*abort_script)(struct lua_State *L, const char *message);
  void (*throw_error)(void);
  void (*catch_error)(void (*body)(struct lua_State *, void *), struct lua_State *L, void *data);
} TercetHooks;

/* This many nested C calls use at most about 150 KB of the stack. */
#define TERCET_FREE_CALL_DEPTH 16

#define tercet_hooks(L) ((TercetHooks *)G(L)->ud)
#define tercet_next_serial(L) (++tercet_hooks(L)->last_serial)

#undef LUAI_THROW
#undef LUAI_TRY
#undef luai_jmpbuf
#define LUAI_THROW(L, c) tercet_hooks(L)->throw_error()
#define LUAI_TRY(L, c, a) tercet_hooks(L)->catch_error(f, L, ud)
#define luai_jmpbuf int

/* Charges the budget for work on `size` bytes. The next poll acts on it. */
#define tercet_charge(L, size) (tercet_hooks(L)->budget -= (size) / 64)

/* LUA_ERRMEM needs no error object and calls no message handler. */
#define tercet_poll(L) \
  { if (__builtin_expect(--tercet_hooks(L)->budget < 0, 0) && tercet_hooks(L)->should_abort(L)) \
      luaD_throw(L, LUA_ERRMEM); }

/* Like `tercet_poll`, for loops that must not be left halfway. The host can run other tasks, and
** an abort takes effect at the next poll. */
#define tercet_yield(L) \
  (__builtin_expect(--tercet_hooks(L)->budget < 0, 0) ? (void)tercet_hooks(L)->should_abort(L) : (void)0)

/* The virtual machine expands this at every jump. */
#define luai_threadyield(L) tercet_poll(L)

void lua_pollinterrupt(struct lua_State *L, size_t size);
void lua_yieldtohost(struct lua_State *L, size_t size);
void lua_abortscript(struct lua_State *L, const char *message);
void lua_setreadonly(struct lua_State *L, int index, int is_read_only);

/* The following functions yield after each chunk of a long string. */
#define TERCET_CHUNK_SIZE ((size_t)1 << 16)

static inline void tercet_copy(struct lua_State *L, char *target, const char *source, size_t length) {
  for (; length > TERCET_CHUNK_SIZE; length -= TERCET_CHUNK_SIZE) {
    memcpy(target, source, TERCET_CHUNK_SIZE);
    target += TERCET_CHUNK_SIZE, source += TERCET_CHUNK_SIZE;
    lua_yieldtohost(L, TERCET_CHUNK_SIZE);
  }
  memcpy(target, source, length);
}

static inline int tercet_compare(struct lua_State *L, const char *left, const char *right, size_t length) {
  for (; length > TERCET_CHUNK_SIZE; length -= TERCET_CHUNK_SIZE) {
    int order = memcmp(left, right, TERCET_CHUNK_SIZE);
    if (order != 0) return order;
    left += TERCET_CHUNK_SIZE, right += TERCET_CHUNK_SIZE;
    lua_yieldtohost(L, TERCET_CHUNK_SIZE);
  }
  return memcmp(left, right, length);
}

/* Hashes every byte. The original samples 32, so similar long keys all collide. */
static inline unsigned int tercet_hash_string(struct lua_State *L, const char *bytes, size_t length) {
  const uint64_t multiplier = 0x9e3779b97f4a7c15u;
  uint64_t hash = length, word;
  for (; length >= 8; bytes += 8, length -= 8) {
    memcpy(&word, bytes, 8);
    hash = (hash ^ word) * multiplier;
    hash ^= hash >> 32;
    if (length % TERCET_CHUNK_SIZE < 8) lua_yieldtohost(L, TERCET_CHUNK_SIZE);
  }
  for (word = 1; length > 0; length--) word = word << 8 | (unsigned char)*bytes++;
  hash = (hash ^ word) * multiplier;
  return ((hash ^ hash >> 32) * multiplier) >> 32;
}

#endif
