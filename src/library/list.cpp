// The links of std::list: a ring of nodes, one of which is the list's own head.
#include <list>
#include <utility>

#include "library/replace.h"

namespace ccr::library {
namespace {

using Link = std::__detail::_List_node_base;

void join(Link* first, Link* second) {
  first->_M_next = second;
  second->_M_prev = first;
}

// `old_head` is where `links` were.
void take_ring(Link* head, Link links, const Link* old_head) {
  if (links._M_next == old_head) return join(head, head);
  join(head, links._M_next);
  join(links._M_prev, head);
}

}  // namespace

CCR_REPLACE_SYMBOL(_ZNSt8__detail15_List_node_base7_M_hookEPS0_, void, list_hook,
                   (Link * link, Link* before)) {
  join(before->_M_prev, link);
  join(link, before);
}

CCR_REPLACE_SYMBOL(_ZNSt8__detail15_List_node_base9_M_unhookEv, void, list_unhook, (Link * link)) {
  join(link->_M_prev, link->_M_next);
}

CCR_REPLACE_SYMBOL(_ZNSt8__detail15_List_node_base11_M_transferEPS0_S1_, void, list_transfer,
                   (Link * before, Link* first, Link* end)) {
  if (before == end) return;
  Link* const last = end->_M_prev;
  Link* const after = before->_M_prev;
  join(first->_M_prev, end);
  join(after, first);
  join(last, before);
}

CCR_REPLACE_SYMBOL(_ZNSt8__detail15_List_node_base10_M_reverseEv, void, list_reverse, (Link * head)) {
  for (Link* link = head->_M_next;; link = link->_M_prev) {
    std::swap(link->_M_next, link->_M_prev);
    if (link == head) return;
  }
}

CCR_REPLACE_SYMBOL(_ZNSt8__detail15_List_node_base4swapERS0_S1_, void, list_swap, (Link & one, Link& other)) {
  const Link links = one;
  take_ring(&one, other, &other);
  take_ring(&other, links, &one);
}

}  // namespace ccr::library
