// The rebalancing behind std::map and std::set: a red-black tree, with each mirror-image case written once.
// The header node's parent is the root, and its children are the first and the last node.
#include <map>
#include <utility>

#include "library/replace.h"

namespace ccr::library {
namespace {

using Node = std::_Rb_tree_node_base;
using Side = bool;
constexpr Side kLeft = false, kRight = true;
constexpr auto kRed = std::_S_red, kBlack = std::_S_black;

Node*& child(Node* node, Side side) { return side == kLeft ? node->_M_left : node->_M_right; }
Side side_of(const Node* node) { return node == node->_M_parent->_M_right; }  // of any but the root
bool is_red(const Node* node) { return node != nullptr && node->_M_color == kRed; }

Node* outermost(Node* node, Side side) {
  while (child(node, side) != nullptr) node = child(node, side);
  return node;
}

void adopt(Node* parent, Side side, Node* node) {
  child(parent, side) = node;
  if (node != nullptr) node->_M_parent = parent;
}

void put_in_place_of(const Node* old, Node* node, Node& header) {
  Node* const parent = old->_M_parent;
  (parent == &header ? header._M_parent : child(parent, side_of(old))) = node;
  if (node != nullptr) node->_M_parent = parent;
}

// `node` goes down to `side`, and its other child comes up.
void rotate(Node* node, Side side, Node& header) {
  Node* const rising = child(node, !side);
  adopt(node, !side, child(rising, side));
  put_in_place_of(node, rising, header);
  adopt(rising, side, node);
}

// `node` is red, and its parent may be too.
void mend_reds(Node* node, Node& header) {
  while (node->_M_parent != &header) {
    Node* parent = node->_M_parent;
    if (!is_red(parent)) return;
    Node* const grandparent = parent->_M_parent;
    const Side side = side_of(parent);
    grandparent->_M_color = kRed;
    if (Node* const uncle = child(grandparent, !side); is_red(uncle)) {
      parent->_M_color = uncle->_M_color = kBlack;
      node = grandparent;
      continue;
    }
    if (side_of(node) != side) rotate(std::exchange(parent, node), side, header);
    parent->_M_color = kBlack;
    return rotate(grandparent, !side, header);
  }
  node->_M_color = kBlack;
}

// Paths through `node`, which may be null, have one black node too few.
void mend_blacks(Node* node, Node* parent, Node& header) {
  for (; parent != &header && !is_red(node); node = std::exchange(parent, parent->_M_parent)) {
    const Side side = node != parent->_M_left;
    Node* sibling = child(parent, !side);
    if (is_red(sibling)) {
      std::swap(sibling->_M_color, parent->_M_color);
      rotate(parent, side, header);
      sibling = child(parent, !side);
    }
    if (is_red(child(sibling, !side))) {
      child(sibling, !side)->_M_color = kBlack;
    } else if (is_red(child(sibling, side))) {
      rotate(sibling, !side, header);
      sibling = sibling->_M_parent;
    } else {
      sibling->_M_color = kRed;
      continue;
    }
    sibling->_M_color = std::exchange(parent->_M_color, kBlack);
    return rotate(parent, side, header);
  }
  if (is_red(node)) node->_M_color = kBlack;
}

// For a node with two children. Its successor takes its place and its colour, and leaves a gap instead.
void erase_inner(Node* node, Node& header) {
  Node* const successor = outermost(node->_M_right, kLeft);
  Node* const filler = successor->_M_right;
  Node* gap_parent = successor;
  if (successor != node->_M_right) {
    gap_parent = successor->_M_parent;
    adopt(gap_parent, kLeft, filler);
    adopt(successor, kRight, node->_M_right);
  }
  adopt(successor, kLeft, node->_M_left);
  put_in_place_of(node, successor, header);
  if (std::exchange(successor->_M_color, node->_M_color) == kBlack) mend_blacks(filler, gap_parent, header);
}

void erase_outer(Node* node, Node& header) {
  Node* const filler = node->_M_left != nullptr ? node->_M_left : node->_M_right;  // a leaf, if any
  put_in_place_of(node, filler, header);
  for (const Side side : {kLeft, kRight}) {
    if (child(&header, side) == node) child(&header, side) = filler != nullptr ? filler : node->_M_parent;
  }
  if (!is_red(node)) mend_blacks(filler, node->_M_parent, header);
}

}  // namespace

CCR_REPLACE_SYMBOL(_ZSt29_Rb_tree_insert_and_rebalancebPSt18_Rb_tree_node_baseS0_RS_, void, tree_insert,
                   (bool to_left, Node* node, Node* parent, Node& header)) {
  const Side side = to_left ? kLeft : kRight;
  *node = {._M_color = kRed, ._M_parent = parent, ._M_left = nullptr, ._M_right = nullptr};
  if (parent == &header) {
    header._M_parent = header._M_left = header._M_right = node;
  } else {
    child(parent, side) = node;
    if (child(&header, side) == parent) child(&header, side) = node;
  }
  mend_reds(node, header);
}

CCR_REPLACE_SYMBOL(_ZSt28_Rb_tree_rebalance_for_erasePSt18_Rb_tree_node_baseRS_, Node*, tree_erase,
                   (Node * node, Node& header)) {
  (node->_M_left != nullptr && node->_M_right != nullptr ? erase_inner : erase_outer)(node, header);
  return node;
}

}  // namespace ccr::library
