// The Clang plugin: puts a check before each store that may hit a guest's state. It runs after the last
// optimization of each file, which under LTO is before the link. A store that it leaves alone takes a fault,
// and is tracked so.
#include <llvm/Analysis/ValueTracking.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InlineAsm.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/IntrinsicInst.h>
#include <llvm/IR/Module.h>
#include <llvm/Passes/PassBuilder.h>
#include <llvm/Passes/PassPlugin.h>

#include "compiler/check.h"

namespace ccr::compiler {
namespace {

using namespace llvm;

constexpr char kDoneAttribute[] = "ccr-instrumented";  // bitcode may be compiled again

bool may_be_state(const Value* pointer) {
  if (!pointer->getType()->isPointerTy() || pointer->getType()->getPointerAddressSpace() != 0) return false;
  SmallVector<const Value*, 4> objects;
  getUnderlyingObjects(pointer, objects);
  return !all_of(objects, [](const Value* object) {
    const auto* argument = dyn_cast<Argument>(object);
    return isa<AllocaInst>(object) || (argument != nullptr && argument->hasByValAttr());
  });
}

// Makes that operand, through which `size` bytes are written, the pointer that the check gives.
void redirect(Instruction& writer, unsigned operand, uint64_t size) {
  Value* pointer = writer.getOperand(operand);
  if (size == 0 || size > kMaxCheckedSize || !may_be_state(pointer)) return;
  if (auto* call = dyn_cast<CallInst>(&writer); call != nullptr && call->isMustTailCall()) return;
  IRBuilder<> builder(&writer);
  const auto insert = [&](Type* result, ArrayRef<Value*> inputs, const std::string& code,
                          StringRef operands) {
    const SmallVector<Type*, 1> types(inputs.size(), pointer->getType());
    auto* assembly = InlineAsm::get(FunctionType::get(result, types, false), code, operands, true);
    CallInst* call = builder.CreateCall(assembly, inputs);
    call->setDoesNotThrow();
    return call;
  };
  CallInst* check = insert(StructType::get(pointer->getType(), builder.getInt64Ty()), pointer,
                           check_assembly({"$0", "${0:w}", "$1", "${1:k}", "${:uid}", "$$", "%"}, size),
                           "=r,=&r,0,~{memory},~{flags}");
  writer.setOperand(operand, builder.CreateExtractValue(check, 0));
  builder.SetInsertPoint(writer.getNextNode());
  insert(builder.getVoidTy(), {}, "", "~{memory}");
}

// In a guest, the runtime takes the place of these functions. So the back end must not expand them.
void call_library(MemIntrinsic& writer) {
  IRBuilder<> builder(&writer);
  auto* set = dyn_cast<MemSetInst>(&writer);
  Value* from = set != nullptr ? builder.CreateZExt(set->getValue(), builder.getInt32Ty())
                               : cast<MemTransferInst>(writer).getRawSource();
  if (from->getType()->isPointerTy() && from->getType() != builder.getPtrTy()) return;
  const char* name = set != nullptr ? "memset" : isa<MemMoveInst>(writer) ? "memmove" : "memcpy";
  const FunctionCallee function = writer.getModule()->getOrInsertFunction(
      name, builder.getPtrTy(), builder.getPtrTy(), from->getType(), builder.getInt64Ty());
  Value* size = builder.CreateZExt(writer.getLength(), builder.getInt64Ty());
  CallInst* call = builder.CreateCall(function, {writer.getRawDest(), from, size});
  call->addFnAttr(Attribute::NoBuiltin);
  call->setDoesNotThrow();
  writer.eraseFromParent();
}

void rewrite_bulk(MemIntrinsic& writer) {
  if (!may_be_state(writer.getRawDest())) return;
  const auto* constant = dyn_cast<ConstantInt>(writer.getLength());
  const uint64_t size = constant != nullptr ? constant->getZExtValue() : UINT64_MAX;
  auto* move = dyn_cast<MemMoveInst>(&writer);
  if (move == nullptr && size <= kMaxCheckedSize) return redirect(writer, 0, size);
  if (move == nullptr || size == 0 || size > LineTable::kLineSize) return call_library(writer);
  // memmove would not see an overlap between two views, so all is read before any is written.
  IRBuilder<> builder(&writer);
  Type* bytes = FixedVectorType::get(builder.getInt8Ty(), size);
  Value* value = builder.CreateAlignedLoad(bytes, move->getRawSource(), Align(1));
  redirect(*builder.CreateAlignedStore(value, move->getRawDest(), Align(1)), 1, size);
  writer.eraseFromParent();
}

void rewrite(Instruction& writer) {
  const auto through = [&](unsigned pointer, unsigned value) {
    redirect(writer, pointer, writer.getDataLayout().getTypeStoreSize(writer.getOperand(value)->getType()));
  };
  // Wide or misaligned atomics are calls to a library, which may write to other state first.
  const auto atomic = [&](unsigned pointer, unsigned value, Align alignment) {
    const uint64_t size = writer.getDataLayout().getTypeStoreSize(writer.getOperand(value)->getType());
    if (size <= sizeof(uint64_t) && alignment.value() >= size) through(pointer, value);
  };
  if (auto* store = dyn_cast<StoreInst>(&writer)) {
    return store->isAtomic() ? atomic(1, 0, store->getAlign()) : through(1, 0);
  }
  if (auto* update = dyn_cast<AtomicRMWInst>(&writer)) return atomic(0, 1, update->getAlign());
  if (auto* exchange = dyn_cast<AtomicCmpXchgInst>(&writer)) return atomic(0, 1, exchange->getAlign());
  if (auto* bulk = dyn_cast<MemIntrinsic>(&writer)) return rewrite_bulk(*bulk);
  const auto* intrinsic = dyn_cast<IntrinsicInst>(&writer);
  if (intrinsic == nullptr) return;
  const Intrinsic::ID id = intrinsic->getIntrinsicID();
  if (id == Intrinsic::masked_store || id == Intrinsic::masked_compressstore) return through(1, 0);
  const StringRef name = intrinsic->getCalledFunction()->getName();
  if (name.starts_with("llvm.x86.") && name.contains(".maskstore.")) return through(0, 2);
  if (name.starts_with("llvm.x86.avx512.mask.pmov") && name.contains(".mem.")) return through(0, 1);
}

struct Pass : PassInfoMixin<Pass> {
  static PreservedAnalyses run(Module& module, ModuleAnalysisManager& /*analyses*/) {
    if (module.getNamedValue(kOptOutSymbol) != nullptr || module.getDataLayout().getPointerSize() != 8 ||
        !module.getTargetTriple().starts_with("x86_64")) {
      return PreservedAnalyses::all();
    }
    for (Function& function : module) {
      if (function.isDeclaration() || function.hasFnAttribute(kDoneAttribute)) continue;
      function.addFnAttr(kDoneAttribute);
      SmallVector<Instruction*, 64> writers;
      for (Instruction& instruction : instructions(function)) {
        if (instruction.mayWriteToMemory()) writers.push_back(&instruction);
      }
      for (Instruction* writer : writers) rewrite(*writer);
    }
    return PreservedAnalyses::none();
  }
  static bool isRequired() { return true; }  // NOLINT(readability-identifier-naming): LLVM's name
};

}  // namespace
}  // namespace ccr::compiler

extern "C" llvm::PassPluginLibraryInfo llvmGetPassPluginInfo() {
  return {
      LLVM_PLUGIN_API_VERSION, "ccr", "1", [](llvm::PassBuilder& builder) {
        builder.registerOptimizerLastEPCallback([](llvm::ModulePassManager& passes, llvm::OptimizationLevel) {
          passes.addPass(ccr::compiler::Pass());
        });
      }};
}
