// The GCC plugin: puts a check before each store that may hit a guest's state. It runs after the last GIMPLE
// optimization, which under LTO is at link time. A store that it leaves alone takes a fault, and is tracked
// so. README.md has its licence's terms.
#include <algorithm>
#include <string_view>
#include <vector>

#include "compiler/check.h"

// clang-format off: GCC's headers include nothing that they need
#include "gcc-plugin.h"
#include "plugin-version.h"
#include "tree.h"
#include "backend.h"
#include "gimple.h"
#include "tree-pass.h"
#include "context.h"
#include "ssa.h"
#include "alias.h"
#include "attribs.h"
#include "builtins.h"
#include "cgraph.h"
#include "diagnostic-core.h"
#include "fold-const.h"
#include "gimple-iterator.h"
#include "gimplify.h"
#include "gimplify-me.h"
#include "internal-fn.h"
#include "tree-cfg.h"
#include "tree-eh.h"
#include "tree-into-ssa.h"
#include "tree-ssa-address.h"
// clang-format on

int plugin_is_GPL_compatible;  // NOLINT(readability-identifier-naming): GCC looks for this name

namespace ccr::compiler {
namespace {

constexpr char kOptOutAttribute[] = "ccr uninstrumented";

using Operands = vec<tree, va_gc>;

tree text(std::string_view value) { return build_string(value.size() + 1, value.data()); }

Operands* operands(std::initializer_list<std::pair<const char*, tree>> list) {
  Operands* result = nullptr;
  for (const auto& [constraint, value] : list) {
    vec_safe_push(result, build_tree_list(build_tree_list(NULL_TREE, text(constraint)), value));
  }
  return result;
}

gasm* barrier(const std::string& code = "", Operands* inputs = nullptr, Operands* outputs = nullptr) {
  Operands* clobbers = nullptr;
  vec_safe_push(clobbers, build_tree_list(NULL_TREE, text("memory")));
  gasm* statement = gimple_build_asm_vec(code.c_str(), inputs, outputs, clobbers, nullptr);
  gimple_asm_set_volatile(statement, true);
  return statement;
}

// Inserts the check before `statement`, and returns the pointer to write through.
tree redirect(gimple* statement, tree pointer, uint64_t size) {
  gimple_stmt_iterator at = gsi_for_stmt(statement);
  pointer = force_gimple_operand_gsi(&at, fold_convert(ptr_type_node, pointer), true, NULL_TREE, true,
                                     GSI_SAME_STMT);
  tree through = make_ssa_name(ptr_type_node), scratch = make_ssa_name(size_type_node);
  const std::string code = check_assembly({"%0", "%w0", "%1", "%k1", "%=", "$", "%%"}, size);
  gasm* check = barrier("{|.att_syntax noprefix\n\t}" + code + "{|\n\t.intel_syntax noprefix}",
                        operands({{"0", pointer}}), operands({{"=r", through}, {"=&r", scratch}}));
  SSA_NAME_DEF_STMT(through) = SSA_NAME_DEF_STMT(scratch) = check;
  gimple_set_location(check, gimple_location(statement));
  gsi_insert_before(&at, check, GSI_SAME_STMT);
  gsi_insert_after(&at, barrier(), GSI_SAME_STMT);
  return through;
}

// These are 0 for what no check can cover.
uint64_t checkable(tree size) {
  return size != nullptr && tree_fits_uhwi_p(size) && tree_to_uhwi(size) <= kMaxCheckedSize
             ? tree_to_uhwi(size)
             : 0;
}
uint64_t size_of(tree value) { return checkable(TYPE_SIZE_UNIT(TREE_TYPE(value))); }

// Whether a reference differs from a whole object of its type. Other members may be in a base's tail padding.
bool is_partial(tree reference) {
  if (TREE_CODE(reference) == BIT_FIELD_REF) return true;
  if (TREE_CODE(reference) != COMPONENT_REF) return false;
  tree field = TREE_OPERAND(reference, 1);
  return DECL_BIT_FIELD_TYPE(field) != nullptr || checkable(DECL_SIZE_UNIT(field)) != size_of(reference);
}

struct Extent {
  uint64_t offset = 0, size = 0;
};

// The bytes of its parent that a store to a partial reference can change.
Extent extent_of(tree part) {
  const bool is_field = TREE_CODE(part) == COMPONENT_REF;
  tree first = is_field ? bit_position(TREE_OPERAND(part, 1)) : TREE_OPERAND(part, 2);
  tree bits = is_field && DECL_BIT_FIELD_TYPE(TREE_OPERAND(part, 1)) != nullptr
                  ? DECL_SIZE(TREE_OPERAND(part, 1))
                  : TYPE_SIZE(TREE_TYPE(part));
  if (!tree_fits_uhwi_p(first) || !tree_fits_uhwi_p(bits) || is_partial(TREE_OPERAND(part, 0))) return {};
  return {tree_to_uhwi(first) / 8, (tree_to_uhwi(first) % 8 + tree_to_uhwi(bits) + 7) / 8};
}

std::string_view name_of(tree declaration) { return IDENTIFIER_POINTER(DECL_NAME(declaration)); }
bool contains(std::string_view name, std::string_view part) { return name.find(part) != name.npos; }

// How much a built-in function writes through its first argument. Wider atomics are calls to a library.
uint64_t atomic_size(std::string_view name) {
  if (!(name.starts_with("__atomic_") || name.starts_with("__sync_")) || contains(name, "load")) return 0;
  if (name == "__atomic_test_and_set" || name == "__atomic_clear") return 1;
  return name[name.size() - 2] == '_' ? name.back() - '0' : 0;
}

// The same for x86's masked, narrowing, compressing and streaming stores: no more than their widest operand.
uint64_t intrinsic_size(const gcall* call, std::string_view name) {
  if (!contains(name, "store") && !contains(name, "movnt") && !contains(name, "mem_mask")) return 0;
  uint64_t size = 0;
  for (unsigned index = 1; index < gimple_call_num_args(call); ++index) {
    size = std::max(size, size_of(gimple_call_arg(call, index)));
  }
  return size;
}

struct Write {
  unsigned argument = 0;
  uint64_t size = 0;
};

Write write_of(const gcall* call) {
  if (gimple_call_builtin_p(call, BUILT_IN_MD)) {
    return {0, intrinsic_size(call, name_of(gimple_call_fndecl(call)))};
  }
  if (gimple_call_builtin_p(call, BUILT_IN_MEMCPY) || gimple_call_builtin_p(call, BUILT_IN_MEMSET)) {
    return {0, gimple_call_lhs(call) == nullptr ? checkable(gimple_call_arg(call, 2)) : 0};
  }
  if (gimple_call_builtin_p(call, BUILT_IN_NORMAL))
    return {0, atomic_size(name_of(gimple_call_fndecl(call)))};
  if (!gimple_call_internal_p(call)) return {};
  switch (gimple_call_internal_fn(call)) {
    case IFN_MASK_STORE:
      return {0, size_of(gimple_call_arg(call, 3))};
    case IFN_ATOMIC_COMPARE_EXCHANGE:
      return {0, size_of(gimple_call_arg(call, 2))};
    case IFN_ATOMIC_BIT_TEST_AND_SET:
    case IFN_ATOMIC_BIT_TEST_AND_RESET:
    case IFN_ATOMIC_BIT_TEST_AND_COMPLEMENT:
      return {0, sizeof(uint64_t)};
    case IFN_ATOMIC_ADD_FETCH_CMP_0:
    case IFN_ATOMIC_SUB_FETCH_CMP_0:
    case IFN_ATOMIC_AND_FETCH_CMP_0:
    case IFN_ATOMIC_OR_FETCH_CMP_0:
    case IFN_ATOMIC_XOR_FETCH_CMP_0:
      return {1, sizeof(uint64_t)};
    default:
      return {};
  }
}

class Rewriter {
 public:
  Rewriter() {
    unsigned index = 0;
    tree variable = nullptr;
    FOR_EACH_LOCAL_DECL(cfun, index, variable) {
      if (VAR_P(variable) && !is_global_var(variable)) bitmap_set_bit(locals_, DECL_PT_UID(variable));
    }
  }

  void rewrite(gimple* statement) {
    if (auto* call = dyn_cast<gcall*>(statement)) {
      rewrite_arguments(call);
      if (gimple_store_p(call)) rewrite_result(call);
    } else if (gimple_assign_single_p(statement) && !gimple_clobber_p(statement) &&
               !stmt_ends_bb_p(statement)) {
      rewrite_store(statement);
    }
  }

 private:
  bool points_to_stack(tree pointer) {
    if (TREE_CODE(pointer) == ADDR_EXPR) return !may_be_state(TREE_OPERAND(pointer, 0));
    if (TREE_CODE(pointer) != SSA_NAME || !POINTER_TYPE_P(TREE_TYPE(pointer))) return false;
    if (SSA_NAME_PTR_INFO(pointer) == nullptr) return false;
    const pt_solution& targets = SSA_NAME_PTR_INFO(pointer)->pt;
    return !targets.anything && !targets.nonlocal && !targets.escaped && !targets.ipa_escaped &&
           targets.vars != nullptr && !bitmap_empty_p(targets.vars) &&
           !bitmap_intersect_compl_p(targets.vars, locals_);
  }

  bool may_be_state(tree reference) {
    tree base = get_base_address(reference);
    if (base == nullptr || !ADDR_SPACE_GENERIC_P(TYPE_ADDR_SPACE(TREE_TYPE(base)))) return false;
    if (TREE_CODE(base) == RESULT_DECL)
      return aggregate_value_p(base, cfun->decl) != 0;  // the caller's memory
    if (VAR_P(base)) return is_global_var(base) && !DECL_HARD_REGISTER(base);
    return (TREE_CODE(base) == MEM_REF || TREE_CODE(base) == TARGET_MEM_REF) &&
           !points_to_stack(TREE_OPERAND(base, 0));
  }

  void rewrite_store(gimple* statement) {
    tree to = gimple_assign_lhs(statement);
    if (TREE_CODE(to) == WITH_SIZE_EXPR || !may_be_state(to) || reverse_storage_order_for_component_p(to))
      return;
    tree object = is_partial(to) ? TREE_OPERAND(to, 0) : to;
    const Extent extent = object == to ? Extent{0, size_of(to)} : extent_of(to);
    if (extent.size == 0 || extent.size > kMaxCheckedSize) return;
    if (tree base = get_base_address(to); DECL_P(base)) TREE_ADDRESSABLE(base) = 1;

    tree address = TREE_CODE(object) == TARGET_MEM_REF ? tree_mem_ref_addr(ptr_type_node, object)
                                                       : build_fold_addr_expr(unshare_expr(object));
    tree through = redirect(statement, fold_build_pointer_plus_hwi(address, extent.offset), extent.size);
    tree moved = build2(MEM_REF, build_aligned_type(TREE_TYPE(object), get_object_alignment(object)), through,
                        build_int_cst(reference_alias_ptr_type(object), -extent.offset));
    TREE_THIS_VOLATILE(moved) = TREE_THIS_VOLATILE(object);
    if (object != to) {
      to = copy_node(to);
      TREE_OPERAND(to, 0) = moved;
    }
    gimple_assign_set_lhs(statement, is_partial(to) ? to : moved);
    update_stmt(statement);
  }

  // A structure that comes back in registers is stored by the caller.
  void rewrite_result(gcall* call) {
    tree to = gimple_call_lhs(call);
    if (gimple_call_internal_p(call) || TREE_CODE(to) == WITH_SIZE_EXPR || !may_be_state(to) ||
        size_of(to) == 0 || TREE_ADDRESSABLE(TREE_TYPE(to)) || gimple_call_tail_p(call)) {
      return;
    }
    if (gimple_call_return_slot_opt_p(call) && aggregate_value_p(to, gimple_call_fntype(call)) != 0) return;
    edge onward = stmt_ends_bb_p(call) ? find_fallthru_edge(gimple_bb(call)->succs) : nullptr;
    if (stmt_ends_bb_p(call) && (onward == nullptr || cfun->can_throw_non_call_exceptions)) return;
    tree result = create_tmp_var(TYPE_MAIN_VARIANT(TREE_TYPE(to)));
    gimple_call_set_lhs(call, result);
    update_stmt(call);
    gassign* copy = gimple_build_assign(to, result);
    gimple_set_location(copy, gimple_location(call));
    if (onward != nullptr) {
      gsi_insert_on_edge_immediate(onward, copy);
    } else {
      gimple_stmt_iterator at = gsi_for_stmt(call);
      gsi_insert_after(&at, copy, GSI_SAME_STMT);
    }
    rewrite_store(copy);
  }

  void rewrite_arguments(gcall* call) {
    const Write write = write_of(call);
    if (write.size == 0) return keep_as_call(call);
    tree pointer = gimple_call_arg(call, write.argument);
    if (!POINTER_TYPE_P(TREE_TYPE(pointer)) || points_to_stack(pointer) || stmt_ends_bb_p(call)) return;
    gimple_call_set_arg(call, write.argument, redirect(call, pointer, write.size));
    gimple_call_set_tail(call, false);
    update_stmt(call);
  }

  // In a guest, the runtime takes the place of these three. So the back end must not expand them.
  void keep_as_call(gcall* call) {
    for (const built_in_function code : {BUILT_IN_MEMCPY, BUILT_IN_MEMMOVE, BUILT_IN_MEMSET}) {
      if (!gimple_call_builtin_p(call, code) || points_to_stack(gimple_call_arg(call, 0))) continue;
      tree function = copy_node(gimple_call_fndecl(call));
      SET_DECL_ASSEMBLER_NAME(function, DECL_ASSEMBLER_NAME(gimple_call_fndecl(call)));
      set_decl_built_in_function(function, NOT_BUILT_IN, 0);
      gimple_call_set_fndecl(call, function);
      update_stmt(call);
    }
  }

  auto_bitmap locals_;
};

class Pass : public gimple_opt_pass {
 public:
  Pass() : gimple_opt_pass({GIMPLE_PASS, "ccr", OPTGROUP_NONE, TV_NONE, PROP_ssa | PROP_cfg}, g) {}

  bool gate(function* body) override {
    return TYPE_PRECISION(ptr_type_node) == 64 &&
           lookup_attribute(kOptOutAttribute, DECL_ATTRIBUTES(body->decl)) == nullptr;
  }

  unsigned execute(function* body) override {
    std::vector<gimple*> writers;
    basic_block block = nullptr;
    FOR_EACH_BB_FN(block, body) {
      for (gimple_stmt_iterator at = gsi_start_bb(block); !gsi_end_p(at); gsi_next(&at)) {
        if (gimple_vdef(gsi_stmt(at)) != nullptr) writers.push_back(gsi_stmt(at));
      }
    }
    Rewriter rewriter;
    for (gimple* statement : writers) rewriter.rewrite(statement);
    mark_virtual_operands_for_renaming(body);
    cgraph_edge::rebuild_edges();
    return TODO_update_ssa;
  }
};

// Marks each function, since LTO mixes files before the pass runs.
void apply_opt_out(void* /*event*/, void* /*context*/) {
  bool opted_out = false;
  varpool_node* variable = nullptr;
  FOR_EACH_VARIABLE(variable) {
    opted_out |= DECL_NAME(variable->decl) != nullptr && name_of(variable->decl) == kOptOutSymbol;
  }
  if (!opted_out || in_lto_p) return;
  cgraph_node* node = nullptr;
  FOR_EACH_DEFINED_FUNCTION(node) {
    DECL_ATTRIBUTES(node->decl) =
        tree_cons(get_identifier(kOptOutAttribute), NULL_TREE, DECL_ATTRIBUTES(node->decl));
  }
}

}  // namespace
}  // namespace ccr::compiler

int plugin_init(plugin_name_args* plugin, plugin_gcc_version* version) {
  // Not GCC's own test, which also refuses Debian's next build of the same release.
  if (std::string_view(version->basever) != gcc_version.basever) {
    error("the ccr pass is for GCC %s, and this is %s: install that one", gcc_version.basever,
          version->basever);
    return 1;
  }
  register_pass_info place{new ccr::compiler::Pass, "optimized", 1, PASS_POS_INSERT_BEFORE};
  register_callback(plugin->base_name, PLUGIN_PASS_MANAGER_SETUP, nullptr, &place);
  register_callback(plugin->base_name, PLUGIN_ALL_IPA_PASSES_START, ccr::compiler::apply_opt_out, nullptr);
  return 0;
}
