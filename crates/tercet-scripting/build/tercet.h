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
  void (*throw_error)(void);
  void (*catch_error)(void (*body)(struct lua_State *, void *), struct lua_State *L, void *data);
} TercetHooks;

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

/* The virtual machine expands this at every jump. */
#define luai_threadyield(L) tercet_poll(L)

void lua_pollinterrupt(struct lua_State *L, size_t size);
void lua_setreadonly(struct lua_State *L, int index, int is_read_only);

/* Hashes every byte. The original samples 32, so similar long keys all collide. */
static inline unsigned int tercet_hash_string(const char *bytes, size_t length) {
  const uint64_t multiplier = 0x9e3779b97f4a7c15u;
  uint64_t hash = length, word;
  for (; length >= 8; bytes += 8, length -= 8) {
    memcpy(&word, bytes, 8);
    hash = (hash ^ word) * multiplier;
    hash ^= hash >> 32;
  }
  for (word = 1; length > 0; length--) word = word << 8 | (unsigned char)*bytes++;
  hash = (hash ^ word) * multiplier;
  return ((hash ^ hash >> 32) * multiplier) >> 32;
}

#endif
