//! Changes to Lua 5.1.5.

/// `(file, original, replacement)`. `original` must occur exactly once, and `$0` stands for it.
#[rustfmt::skip]
pub const PATCHES: &[(&str, &str, &str)] = &[
    ("lua.h", "#include \"luaconf.h\"", "$0\n#include \"tercet.h\""),

    // Memory safety.
    // The collector could free the chunk name while the reader runs (CVE-2025-49844).
    ("lparser.c", "luaX_setinput(L, &lexstate, z, luaS_new(L, name));",
        "setsvalue2s(L, L->top, luaS_new(L, name)); incr_top(L);
         luaX_setinput(L, &lexstate, z, rawtsvalue(L->top - 1));"),
    ("lparser.c", "close_func(&lexstate);", "$0 L->top--;"),
    // The length of a long-string delimiter could overflow, and an error in the first token read
    // an uninitialized field (CVE-2025-46819).
    ("llex.c", "count++;", "if (++count > 65535) luaX_lexerror(ls, \"long string delimiter is too long\", 0);"),
    ("llex.c", "ls->decpoint = '.';", "$0 ls->t.token = 0;"),
    // Bytecode is not verified, so every chunk is parsed as text.
    ("ldo.c", "((c == LUA_SIGNATURE[0]) ? luaU_undump : luaY_parser)", "luaY_parser"),
    // A vararg function with many missing parameters overran the Lua stack (CVE-2014-5461).
    ("ldo.c", "luaD_checkstack(L, p->maxstacksize);", "luaD_checkstack(L, p->maxstacksize + p->numparams);"),
    // Pattern matching recursed without limit and overflowed the C stack. It can also take
    // exponential time, so it polls for interrupts.
    ("lstrlib.c", "  lua_State *L;\n  int level;", "  int depth;\n$0"),
    ("lstrlib.c", "static const char *match (MatchState *ms, const char *s, const char *p) {\n  init:",
        "static const char *match_nested (MatchState *ms, const char *s, const char *p);
         static const char *match (MatchState *ms, const char *s, const char *p) {
           if (++ms->depth > 1000) lua_abortscript(ms->L, \"pattern too complex\");
           s = match_nested(ms, s, p);
           ms->depth--;
           return s;
         }
         static const char *match_nested (MatchState *ms, const char *s, const char *p) {
           init: lua_pollinterrupt(ms->L, 0);"),
    ("lstrlib.c", "ms.src_end = s+l1;", "$0 ms.depth = 0;"),
    ("lstrlib.c", "ms.src_end = s+ls;", "$0 ms.depth = 0;"),
    ("lstrlib.c", "ms.src_end = src+srcl;", "$0 ms.depth = 0;"),
    // The Rust binding pins the strings that it borrows. `lua_close` has no white bit in `deadmask`.
    ("lobject.h", "lu_byte reserved;", "$0 lu_byte pin_count;"),
    ("lstring.c", "ts->tsv.reserved = 0;", "$0 ts->tsv.pin_count = 0;"),
    ("lstring.c", "void luaS_resize (lua_State *L, int newsize) {",
        "lu_byte *lua_getpincount (const char *bytes) { return &((TString *)bytes - 1)->tsv.pin_count; }\n$0"),
    ("lgc.c", "if ((curr->gch.marked ^ WHITEBITS) & deadmask) {",
        "if (((curr->gch.marked ^ WHITEBITS) & deadmask) ||
             (curr->gch.tt == LUA_TSTRING && curr->ts.tsv.pin_count && (deadmask & WHITEBITS))) {"),
    // A refused resume allocates its message in a coroutine that has no error handler, so a failure
    // ended the process. Errors unwind to the innermost handler, whichever thread it belongs to.
    ("lstate.h", "struct lua_State *mainthread;", "$0 struct lua_longjmp *innermost_handler;"),
    ("lstate.c", "g->mainthread = L;", "$0 g->innermost_handler = NULL;"),
    ("ldo.c", "  LUAI_TRY(L, &lj,", "struct lua_longjmp *outer_handler = G(L)->innermost_handler; G(L)->innermost_handler = &lj; $0"),
    ("ldo.c", "L->errorJmp = lj.previous;", "$0 G(L)->innermost_handler = outer_handler;"),
    ("ldo.c", "void luaD_throw (lua_State *L, int errcode) {",
        "$0 if (G(L)->innermost_handler && G(L)->innermost_handler != L->errorJmp) {
           G(L)->innermost_handler->status = LUA_ERRMEM;
           LUAI_THROW(L, G(L)->innermost_handler);
         }"),
    // A safe Rust function can return any result count.
    ("ldo.c", "n = (*curr_func(L)->c.f)(L);",
        "$0 if (L->status != LUA_YIELD && (n < 0 || n > L->top - L->base)) luaG_runerror(L, \"invalid result count\");"),

    // Deep recursion through C functions counts towards the script's memory.
    ("ldo.c", "void luaD_call (lua_State *L, StkId func, int nResults) {",
        "$0 if (L->nCcalls >= TERCET_FREE_CALL_DEPTH) tercet_hooks(L)->reserve_stack(L);"),

    // Serial numbers replace addresses, which `tostring` shows and the order of `pairs` reveals.
    ("lobject.h", "int sizearray;", "$0 unsigned int serial;"),
    ("lobject.h", "lu_byte nupvalues; GCObject *gclist;", "lu_byte nupvalues; unsigned int serial; GCObject *gclist;"),
    ("lstate.h", "struct lua_longjmp *errorJmp;", "unsigned int serial; $0"),
    ("lstate.h", "#define G(L)",
        "#define getserial(o) (ttistable(o) ? hvalue(o)->serial : ttisfunction(o) ? clvalue(o)->c.serial : ttisthread(o) ? thvalue(o)->serial : 0)\n$0"),
    ("lstate.c", "L->errorJmp = NULL;", "$0 L->serial = 0;"),
    ("lstate.c", "preinit_state(L1, G(L));", "$0 L1->serial = tercet_next_serial(L);"),
    ("ltable.c", "luaC_link(L, obj2gco(t), LUA_TTABLE);", "$0 t->serial = tercet_next_serial(L);"),
    ("lfunc.c", "c->c.isC = 1;", "$0 c->c.serial = tercet_next_serial(L);"),
    ("lfunc.c", "c->l.isC = 0;", "$0 c->l.serial = tercet_next_serial(L);"),
    ("ltable.c", "hashpointer(t, gcvalue(key))", "hashmod(t, getserial(key))"),
    ("lapi.c", "case LUA_TTABLE: return hvalue(o);\n    case LUA_TFUNCTION: return clvalue(o);\n    case LUA_TTHREAD: return thvalue(o);",
        "case LUA_TTABLE: case LUA_TFUNCTION: case LUA_TTHREAD: return (void *)(size_t)getserial(o);"),

    // The collector's settings are restored when the script ends.
    ("lapi.c", "LUA_API int lua_gc (lua_State *L, int what, int data) {",
        "void lua_resetcollector (lua_State *L) {
           G(L)->gcpause = LUAI_GCPAUSE;
           G(L)->gcstepmul = LUAI_GCMUL;
           G(L)->GCthreshold = G(L)->totalbytes;
         }
         $0 if (what != LUA_GCCOUNT && what != LUA_GCCOUNTB) tercet_hooks(L)->is_collector_changed = 1;"),

    // Read-only tables, which keep one script from changing the environment of the next.
    ("lobject.h", "lu_byte lsizenode;", "lu_byte readonly; $0"),
    ("ltable.c", "t->lsizenode = 0;", "$0 t->readonly = 0;"),
    ("ltable.h", "#define gnode(t,i)",
        "#define checkwritable(L,t) { if ((t)->readonly) luaG_runerror(L, \"Attempt to modify a readonly table\"); }\n$0"),
    ("lvm.c", "TValue *oldval = luaH_set(L, h, key);", "checkwritable(L, h); $0"),
    ("lapi.c", "setobj2t(L, luaH_set(L, hvalue(t), L->top-2), L->top-1);", "checkwritable(L, hvalue(t)); $0"),
    ("lapi.c", "setobj2t(L, luaH_setnum(L, hvalue(o), n), L->top-1);", "checkwritable(L, hvalue(o)); $0"),
    ("lapi.c", "hvalue(obj)->metatable = mt;", "checkwritable(L, hvalue(obj)); $0"),
    ("lapi.c", "LUA_API int lua_gettop (lua_State *L) {",
        "void lua_setreadonly (lua_State *L, int index, int is_read_only) {
           api_check(L, ttistable(index2adr(L, index)));
           hvalue(index2adr(L, index))->readonly = is_read_only;
         }
         void lua_reserve (lua_State *L) {
           if (L->top + 4 < L->ci->top) return;
           if (L->top - L->base > 2 * LUAI_MAXCSTACK) luaG_runerror(L, \"stack overflow\");
           luaD_checkstack(L, LUA_MINSTACK);
           L->ci->top = L->top + LUA_MINSTACK;
         }
         void lua_abortscript (lua_State *L, const char *message) { tercet_hooks(L)->abort_script(L, message); }
         void lua_pollinterrupt (lua_State *L, size_t size) { tercet_charge(L, size); tercet_poll(L); }
         void lua_yieldtohost (lua_State *L, size_t size) { tercet_charge(L, size); tercet_yield(L); }
         $0"),

    // Interrupts. Unlike a count hook, these reach coroutines and loops inside library functions.
    ("ldo.c", "int luaD_precall (lua_State *L, StkId func, int nresults) {", "$0 tercet_poll(L);"),
    ("lstrlib.c", "while (n-- > 0)", "while (lua_pollinterrupt(L, l), n-- > 0)"),
    ("lstrlib.c", "while (++s < ms->src_end) {", "$0 if ((size_t)s % 64 == 0) lua_pollinterrupt(ms->L, 0);"),
    ("lstrlib.c", "singlematch(uchar(*(s+i)), p, ep))\n    i++;",
        "singlematch(uchar(*(s+i)), p, ep)) if (++i % 64 == 0) lua_pollinterrupt(ms->L, 0);"),
    ("lstrlib.c", "#include <ctype.h>", "#define _GNU_SOURCE\n$0"),
    ("lstrlib.c", "static int str_find_aux (lua_State *L, int find) {",
        "static const char *find_bytes (lua_State *L, const char *s, size_t length, const char *p, size_t p_length) {
           size_t step = TERCET_CHUNK_SIZE + p_length;
           for (;; s += step, length -= step) {
             size_t window = length < step + p_length ? length : step + p_length;
             const char *match = memmem(s, window, p, p_length);
             lua_pollinterrupt(L, match ? (size_t)(match - s) : window);
             if (match || window == length) return match;
           }
         }
         $0"),
    ("lstrlib.c", "lmemfind(s+init, l1-init, p, l2)", "find_bytes(L, s+init, l1-init, p, l2)"),
    ("ltablib.c", "for ( ;pos<e; pos++) {", "$0 lua_pollinterrupt(L, 0);"),
    ("ltablib.c", "for (; i < last; i++) {", "$0 lua_pollinterrupt(L, 0);"),
    ("ltablib.c", "for (i = e; i > pos; i--) {", "$0 lua_pollinterrupt(L, 0);"),
    ("ltablib.c", "static int sort_comp (lua_State *L, int a, int b) {", "$0 lua_pollinterrupt(L, 0);"),
    ("ltablib.c", "if (lua_type(L, -1) == LUA_TNUMBER) {", "lua_pollinterrupt(L, 0); $0"),
    ("lstrlib.c", "static const char *classend (MatchState *ms, const char *p) {", "$0 const char *start = p;"),
    ("lstrlib.c", "} while (*p != ']');", "$0 lua_pollinterrupt(ms->L, p - start);"),
    ("lstrlib.c", "static const char *match (MatchState *ms, const char *s, const char *p);",
        "#define singlematch(c, p, ep) ((ep) - (p) > 64 ? lua_pollinterrupt(ms->L, (ep) - (p)) : (void)0, singlematch(c, p, ep))\n$0"),
    ("lstrlib.c", "if (news[i] != L_ESC)", "if (i % 64 >= 62) lua_pollinterrupt(ms->L, 0); $0"),
    ("lstrlib.c", "if (init < 0) init = 0;", "lua_pollinterrupt(L, l2); $0"),
    // Converting a string to a number reads all of it.
    ("lvm.c", "const TValue *luaV_tonumber (", "const TValue *(luaV_tonumber) ("),
    ("lvm.h", "LUAI_FUNC const TValue *luaV_tonumber (const TValue *obj, TValue *n);",
        "$0\n#define luaV_tonumber(o, n) (ttisstring(o) ? tercet_charge(L, tsvalue(o)->len) : 0, luaV_tonumber(o, n))\n"),
    ("lbaselib.c", "n = strtoul(s1, &s2, base);", "lua_pollinterrupt(L, lua_objlen(L, 1)); $0"),
    // The compiler appended to a list of jumps in linear time, so a long expression took minutes.
    // The order of a list has no meaning, so the longer one is appended to the shorter.
    ("lcode.c", "int list = *l1;\n    int next;\n    while ((next = getjump(fs, list)) != NO_JUMP)  /* find last element */\n      list = next;\n    fixjump(fs, list, l2);",
        "int last1 = *l1, last2 = l2;
         while (getjump(fs, last1) != NO_JUMP && getjump(fs, last2) != NO_JUMP)
           last1 = getjump(fs, last1), last2 = getjump(fs, last2);
         if (getjump(fs, last1) == NO_JUMP) fixjump(fs, last1, l2);
         else { fixjump(fs, last2, *l1); *l1 = l2; }"),

    // Each loop over a string, a table or the heap yields to the host.
    ("lstring.c", "memcpy(ts+1, str, l*sizeof(char));", "tercet_copy(L, (char *)(ts+1), str, l);"),
    ("lstring.c", "memcmp(str, getstr(ts), l)", "tercet_compare(L, str, getstr(ts), l)"),
    ("lstring.c", "newhash[i] = NULL;", "{ tercet_yield(L); $0 }"),
    ("lstring.c", "GCObject *p = tb->hash[i];", "$0 tercet_yield(L);"),
    ("lvm.c", "memcpy(buffer+tl, svalue(top-i), l);", "tercet_copy(L, buffer+tl, svalue(top-i), l);"),
    // The locale is always C, in which `strcoll` compares bytes.
    ("lvm.c", "int luaV_lessthan (lua_State *L, const TValue *l, const TValue *r) {",
        "static int compare_strings (lua_State *L, const TValue *l, const TValue *r) {
           size_t l_length = tsvalue(l)->len, r_length = tsvalue(r)->len;
           size_t length = l_length < r_length ? l_length : r_length;
           int order = tercet_compare(L, svalue(l), svalue(r), length);
           tercet_charge(L, length);
           return order != 0 ? order : (l_length > r_length) - (l_length < r_length);
         }
         $0"),
    ("lvm.c", "l_strcmp(rawtsvalue(l), rawtsvalue(r)) < 0", "compare_strings(L, l, r) < 0"),
    ("lvm.c", "l_strcmp(rawtsvalue(l), rawtsvalue(r)) <= 0", "compare_strings(L, l, r) <= 0"),
    ("ltable.c", "for (i++; i < t->sizearray; i++) {", "$0 tercet_yield(L);"),
    ("ltable.c", "for (i -= t->sizearray; i < sizenode(t); i++) {", "$0 tercet_yield(L);"),
    ("ltable.c", "numusearray (const Table *t,", "numusearray (lua_State *L, const Table *t,"),
    ("ltable.c", "numusearray(t, nums)", "numusearray(L, t, nums)"),
    ("ltable.c", "for (; i <= lim; i++) {", "$0 tercet_yield(L);"),
    ("ltable.c", "numusehash (const Table *t,", "numusehash (lua_State *L, const Table *t,"),
    ("ltable.c", "numusehash(t, nums,", "numusehash(L, t, nums,"),
    ("ltable.c", "Node *n = &t->node[i];", "$0 tercet_yield(L);"),
    ("ltable.c", "setnilvalue(&t->array[i]);", "{ tercet_yield(L); $0 }"),
    ("ltable.c", "gnext(n) = NULL;\n      setnilvalue(gkey(n));", "tercet_yield(L); $0"),
    ("ltable.c", "for (i=nasize; i<oldasize; i++) {", "$0 tercet_yield(L);"),
    ("ltable.c", "Node *old = nold+i;", "$0 tercet_yield(L);"),
    ("lgc.c", "markvalue(g, &h->array[i]);", "{ tercet_yield(g->mainthread); $0 }"),
    ("lgc.c", "lua_assert(ttype(gkey(n)) != LUA_TDEADKEY || ttisnil(gval(n)));", "tercet_yield(g->mainthread);"),
    ("lgc.c", "static l_mem propagatemark (global_State *g) {", "$0 tercet_yield(g->mainthread);"),
    ("lgc.c", "while ((curr = *p) != NULL && count-- > 0) {", "$0 tercet_yield(L);"),
    ("lgc.c", "static l_mem singlestep (lua_State *L) {", "$0 tercet_yield(L);"),
    ("lgc.c", "cleartable (GCObject *l) {", "cleartable (lua_State *L, GCObject *l) {"),
    ("lgc.c", "cleartable(g->weak);", "cleartable(L, g->weak);"),
    ("lgc.c", "TValue *o = &h->array[i];", "$0 tercet_yield(L);"),
    ("lgc.c", "if (!ttisnil(gval(n)) &&  /* non-empty entry? */", "tercet_yield(L); $0"),

    // Converting a large reply interns every element, and the collector frees them all again.
    ("lstring.c", "if (ts->tsv.len == l &&", "if (ts->tsv.hash == h && ts->tsv.len == l &&"),
    ("lgc.c", "g->strt.size/4", "g->strt.size/16"),

    // Strings under 32 bytes keep their hash, so `pairs` and `cjson.encode` order them as in Redis.
    ("lstring.c", "for (l1=l; l1>=step; l1-=step)  /* compute hash */\n    h = h ^ ((h<<5)+(h>>2)+cast(unsigned char, str[l1-1]));",
        "if (step > 1) { h = tercet_hash_string(L, str, l); tercet_charge(L, l); tercet_yield(L); } else $0"),
];
