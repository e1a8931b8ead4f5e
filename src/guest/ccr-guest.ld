/* Other linkers misread this script, and lld does so in silence. The next command changes nothing in a program,
   but they do not know it, and quote its line. */
FORCE_COMMON_ALLOCATION /* a ccr guest needs GNU ld: put -fuse-ld=bfd last */

/* Adds to the linker's own script. The image starts on a huge page, at an address with the same low bits as
   kAliasAddress. -Tdata would not do: it leaves other writable sections behind, outside the image. */
SECTIONS { . = ALIGN(0x10000000); __ccr_image = ABSOLUTE(.); } INSERT BEFORE .data;

/* libc makes these read-only once it has started. They point into the heap, so they must be state. */
SECTIONS { .data.libc : { */libc.a:dl-load.o(.data.rel.ro) */libc.a:dl-find_object.o(.data.rel.ro) } } INSERT AFTER .data;

/* The unwinder reads .eh_frame up to a zero. crtend.o brings one, but the linker drops it if an object comes
   later, as a library's may after link-time optimisation. */
SECTIONS { .eh_frame_end ALIGN(4) : { LONG(0) } } INSERT AFTER .eh_frame;

/* The heap follows the globals. A program that may keep its predecessor's leaves room for those to grow, in steps of
   32 MiB beyond the 18 that the runtime and libc may take. */
SECTIONS {
  .ccr_room (NOLOAD) : { . = __ccr_keeps_heap ? ALIGN(MAX(ABSOLUTE(.), __ccr_image + 19M) - 18M, 32M) + 18M : ABSOLUTE(.); }
} INSERT AFTER .bss;

/* A function that lies outside this section is the guest's own, and is not replaced. */
SECTIONS {
  .text.libc : {
    /* The variants among which libc chooses on each host, by its CPU. */
    __ccr_variants = .;
    */libc.a:*-avx*(.text .text.*) */libc.a:*-evex*(.text .text.*) */libm-*.a:*-avx*(.text .text.*)
    */libm-*.a:*-fma*(.text .text.*) */libmvec.a:*(.text .text.*)
    __ccr_variants_end = .;
    */libc.a:*(.text .text.*) */libstdc++.a:*(.text .text.*)
    __ccr_libc_end = .;
  }
} INSERT AFTER .text;
__ccr_libc = ABSOLUTE(ADDR(.text.libc));
__ccr_libc_size = SIZEOF(.text.libc);

/* A host of 0.4.0 would never have ccr_on_restore called, nor dial, and refuses version 3. It can run any other guest. */
__ccr_guest_version = DEFINED(ccr_on_restore) || DEFINED(ccr_connect) ? 3 : 2;
__ccr_keeps_heap = DEFINED(ccr_on_load_roots);

/* The runtime's weak references would take no callback from a library. */
EXTERN(ccr_on_start ccr_on_open ccr_on_close ccr_on_timer ccr_on_restore)
EXTERN(ccr_on_save ccr_on_load ccr_on_save_roots ccr_on_load_roots)
EXTERN(ccr_on_data)
PROVIDE(ccr_on_start = 0);
PROVIDE(ccr_on_open = 0);
PROVIDE(ccr_on_close = 0);
PROVIDE(ccr_on_timer = 0);
PROVIDE(ccr_on_restore = 0);
PROVIDE(ccr_on_save = 0);
PROVIDE(ccr_on_load = 0);
PROVIDE(ccr_on_save_roots = 0);
PROVIDE(ccr_on_load_roots = 0);

EXTERN(memcpy memmove memset exit __assert_fail __fortify_fail __libc_fatal)
EXTERN(__ccr_exit __ccr___assert_fail __ccr___fortify_fail) /* or --gc-sections might drop them */
PROVIDE(__wrap_memcpy = ABSOLUTE(__real_memcpy) - __ccr_libc < __ccr_libc_size ? __ccr_memmove : __ccr_to_memcpy);
PROVIDE(__wrap_memmove = ABSOLUTE(__real_memmove) - __ccr_libc < __ccr_libc_size ? __ccr_memmove : __ccr_to_memmove);
PROVIDE(__wrap_memset = ABSOLUTE(__real_memset) - __ccr_libc < __ccr_libc_size ? __ccr_memset : __ccr_to_memset);
PROVIDE(__wrap_exit = ABSOLUTE(__real_exit) - __ccr_libc < __ccr_libc_size ? __ccr_exit : __ccr_to_exit);
PROVIDE(__wrap___assert_fail = ABSOLUTE(__real___assert_fail) - __ccr_libc < __ccr_libc_size ?
        __ccr___assert_fail : __ccr_to___assert_fail);
PROVIDE(__wrap___fortify_fail = ABSOLUTE(__real___fortify_fail) - __ccr_libc < __ccr_libc_size ?
        __ccr___fortify_fail : __ccr_to___fortify_fail);
PROVIDE(__wrap___libc_fatal = ABSOLUTE(__real___libc_fatal) - __ccr_libc < __ccr_libc_size ?
        __ccr___fortify_fail : __ccr_to___libc_fatal);

/* The runtime itself must run none of the guest's code. */
__ccr_plain_memmove = ABSOLUTE(__real_memmove) - __ccr_libc < __ccr_libc_size ? __ccr_to_memmove : __ccr_spare_memmove;
__ccr_plain_memset = ABSOLUTE(__real_memset) - __ccr_libc < __ccr_libc_size ? __ccr_to_memset : __ccr_spare_memset;

/* libc comes last, so its allocator is linked only if no library has one. The runtime's then takes its names. */
EXTERN(__ccr_malloc __ccr_free __ccr_realloc)
malloc = DEFINED(__malloc_fork_lock_parent) ? __ccr_malloc : malloc;
free = DEFINED(__malloc_fork_lock_parent) ? __ccr_free : free;
realloc = DEFINED(__malloc_fork_lock_parent) ? __ccr_realloc : realloc;
__ccr_linked_malloc = DEFINED(__malloc_fork_lock_parent) ? __ccr_malloc : malloc;

/* Of two weak definitions the first wins, which is libc's if -lc comes before the runtime. */
calloc = ABSOLUTE(calloc) - __ccr_libc < __ccr_libc_size ? __ccr_calloc : calloc;
aligned_alloc = ABSOLUTE(aligned_alloc) - __ccr_libc < __ccr_libc_size ? __ccr_aligned_alloc : aligned_alloc;
posix_memalign = ABSOLUTE(posix_memalign) - __ccr_libc < __ccr_libc_size ? __ccr_posix_memalign : posix_memalign;
memalign = ABSOLUTE(memalign) - __ccr_libc < __ccr_libc_size ? __ccr_memalign : memalign;
valloc = ABSOLUTE(valloc) - __ccr_libc < __ccr_libc_size ? __ccr_valloc : valloc;
pvalloc = ABSOLUTE(pvalloc) - __ccr_libc < __ccr_libc_size ? __ccr_pvalloc : pvalloc;
malloc_usable_size = ABSOLUTE(malloc_usable_size) - __ccr_libc < __ccr_libc_size ?
                     __ccr_malloc_usable_size : malloc_usable_size;
mallinfo2 = ABSOLUTE(mallinfo2) - __ccr_libc < __ccr_libc_size ? __ccr_mallinfo2 : mallinfo2;
mallinfo = ABSOLUTE(mallinfo) - __ccr_libc < __ccr_libc_size ? __ccr_mallinfo : mallinfo;
