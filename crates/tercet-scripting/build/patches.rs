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
           if (++ms->depth > 1000) luaL_error(ms->L, \"pattern too complex\");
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
    // A safe Rust function can return any result count.
    ("ldo.c", "n = (*curr_func(L)->c.f)(L);",
        "$0 if (L->status != LUA_YIELD && (n < 0 || n > L->top - L->base)) luaG_runerror(L, \"invalid result count\");"),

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
         void lua_pollinterrupt (lua_State *L, size_t size) { tercet_charge(L, size); tercet_poll(L); }
         $0"),

    // Interrupts. Unlike a count hook, these reach coroutines and loops inside library functions.
    ("ldo.c", "int luaD_precall (lua_State *L, StkId func, int nresults) {", "$0 tercet_poll(L);"),
    ("lgc.c", "void luaC_fullgc (lua_State *L) {", "$0 tercet_charge(L, G(L)->totalbytes);"),
    ("lvm.c", "return l_strcmp(rawtsvalue(l), rawtsvalue(r)) < 0;", "{ tercet_charge(L, tsvalue(l)->len); $0 }"),
    ("lvm.c", "return l_strcmp(rawtsvalue(l), rawtsvalue(r)) <= 0;", "{ tercet_charge(L, tsvalue(l)->len); $0 }"),
    ("lstrlib.c", "while (n-- > 0)", "while (lua_pollinterrupt(L, l), n-- > 0)"),
    ("lstrlib.c", "int cont = 1;", "$0 lua_pollinterrupt(ms->L, ms->src_end - s);"),
    ("lstrlib.c", "#include <ctype.h>", "#define _GNU_SOURCE\n$0"),
    ("lstrlib.c", "lmemfind(s+init, l1-init, p, l2)", "memmem(s+init, l1-init, p, l2); lua_pollinterrupt(L, s2 ? s2-s-init : l1)"),
    ("ltablib.c", "for (i = e; i > pos; i--) {", "$0 lua_pollinterrupt(L, 0);"),
    ("ltablib.c", "static int sort_comp (lua_State *L, int a, int b) {", "$0 lua_pollinterrupt(L, 0);"),
    ("ltablib.c", "if (lua_type(L, -1) == LUA_TNUMBER) {", "lua_pollinterrupt(L, 0); $0"),

    // Converting a large reply interns every element, and the collector frees them all again.
    ("lstring.c", "if (ts->tsv.len == l &&", "if (ts->tsv.hash == h && ts->tsv.len == l &&"),
    ("lgc.c", "g->strt.size/4", "g->strt.size/16"),

    // Strings under 32 bytes keep their hash, so `pairs` and `cjson.encode` order them as in Redis.
    ("lstring.c", "for (l1=l; l1>=step; l1-=step)  /* compute hash */\n    h = h ^ ((h<<5)+(h>>2)+cast(unsigned char, str[l1-1]));",
        "if (step > 1) { h = tercet_hash_string(str, l); tercet_charge(L, l); } else $0"),
];
