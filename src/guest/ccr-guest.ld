/* Adds to the linker's own script. The image starts on a huge page, at an address with the same low bits as
   kAliasAddress. -Tdata would not do: it leaves other writable sections behind, outside the image. */
SECTIONS { . = ALIGN(0x10000000); } INSERT BEFORE .data;
